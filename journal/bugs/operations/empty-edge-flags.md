# An edge accepted an empty coordinate, and a site id that is not UTF-8

**Found by** an independent model's test of the operator's tools.

**Symptom.** `--latitude ""`, as from an unset variable, started a ready edge at latitude 0. A site id in Latin-1 made the commands for all edges fail.

**Cause.** CLI11 converts an empty text to 0, and flags bypass the TOML parser's check of the encoding.

**Fix.** Each of the edge's flags must be UTF-8 and not empty.

**Test.** `operations.test_edge_flags_are_validated_like_a_table`.
