# A retirement ended valid tokens of a late issuer

**Found by** a model that tested the operator's procedures.

**Symptom.** The issuer got `token_keys.toml` 15 s after the rotation. `keys retire` then succeeded without `--force`, and a player
with a valid token could not join.

**Cause.** The command counted the token lifetime from the activation. It cannot observe the issuer.

**Fix.** All it knows is that the issuer has the file by now. So the key stays in the file with `token_expiry_max_unix_s`, the
time of the retirement plus the lifetime, and edges reject tokens that expire later. A later `keys retire` deletes it.
Counting the lifetime from the first `keys retire` was rejected: every script that follows the manual would fail once.

**Tests.** `test_a_retired_key_accepts_the_tokens_of_a_late_issuer` and
`Authentication.retired_key_authenticates_only_tokens_up_to_its_expiry_limit`.

**Cost.** A key that is retired without `--force` can authenticate tokens for one more lifetime.
