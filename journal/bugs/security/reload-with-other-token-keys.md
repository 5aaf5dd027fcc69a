# `keys reload` succeeded while an edge kept a compromised key

**Found by** a model that tested the operator's tools.

**Symptom.** The last copy of `token_keys.toml` missed one edge. `keys reload` exited 0, and the deleted key still joined there.

**Cause.** The command checked only the certificates.

**Fix.** It also compares each edge's key ids with the local file, if that machine has one.

**Test.** `test_a_reload_fails_for_an_edge_that_keeps_a_deleted_key`.
