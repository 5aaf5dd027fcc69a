# A repeated retirement ignored its longer lifetime

**Found by** an independent tester (a model), as a lead that the test below confirmed.

**Symptom.** After `keys retire --token-lifetime 300`, a repetition with 86400 succeeded, but the edges still rejected a late issuer's tokens.

**Cause.** An existing limit always stayed, since only the limit was stored, and counting from each repetition would never let the key expire.

**Fix.** `token_keys.toml` also has a key's `retirement_unix_s`, and an explicit, longer `--token-lifetime` counts from then. That ends no
session, so the key's uses do not refuse it.

**Test.** `test_a_repeated_retirement_corrects_too_short_a_lifetime`.

**Limit.** A key that was retired without that field keeps its limit.
