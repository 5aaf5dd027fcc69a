# Key commands succeeded while an edge kept another expiry limit

**Found by** an independent tester (a model).

**Symptom.** A retirement was repeated with a longer `--token-lifetime`, and one edge did not get the file. `keys retire` and
`keys reload` exited with 0, but that edge ignored valid tokens.

**Cause.** Edges reported only the ids of their retired keys.

**Fix.** They report `retired_token_keys` with each `token_expiry_max_unix_s`, and both commands compare it with the file's.

**Test.** `test_key_commands_fail_for_an_edge_that_keeps_another_expiry_limit`.
