# Deleting a retired key needed its lifetime again

**Found by** an independent tester (a model).

**Symptom.** After the stored limit had passed, `keys retire ID` refused because tokens might last a day.

**Cause.** The default of `--token-lifetime` also applied to a key with a stored limit.

**Fix.** Without the option, only the stored limit and the replies of the edges decide for a retired key.

**Tests.** `operations.test_a_retirement_without_a_lifetime_deletes_an_expired_retired_key`.
