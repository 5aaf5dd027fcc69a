# Key commands succeeded while an edge had another secret under the same id

**Found by** an independent tester (a model).

**Symptom.** A `secret` in `token_keys.toml` was replaced, its `id` was kept, and one edge did not get the file. `keys reload` and `keys activate` exited
with 0, but that edge ignored new tokens and accepted old ones. A file with one id twice also loaded, and the second key's tokens could not join.

**Cause.** The commands compared only ids and expiry limits, and `load_stored_keys` did not check that ids are unique.

**Fix.** Edges report `token_key_fingerprints`: 64 bits derived from each secret under a label of their own. `keys reload` and `keys renew` compare all of
them, and `keys rotate`, `activate` and `retire` that of their key. A duplicate id is an input error.

**Tests.** `test_key_commands_fail_for_an_edge_with_another_secret_under_the_same_id` and `test_key_commands_refuse_a_duplicate_key_id`.

**Cost.** An edge whose file has a duplicate id no longer starts. An edge of 0.5.0 or earlier reports no fingerprints, so its secrets are not compared.
