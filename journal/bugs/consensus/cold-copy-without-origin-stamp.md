# `recover` took an early release's cold copy for intact

**Found by** an independent model's test of the upgrades.

**Symptom.** The directories that release 0.3.0 had written were copied during an upgrade, and put back later. `recover --confirm` printed
"No acknowledged input is lost", and dropped all play since the upgrade.

**Cause.** A copy shows in the identity file's stamp, which releases before 0.5.0 do not write. A missing stamp counted as an original.

**Fix.** `recover` doubts a directory without a stamp. Every start of a later release writes one, so this costs only an `--accept-data-loss` for
directories that have never run on such a release.

**Test.** `operations.test_a_cold_copy_of_version_0_3_0_gets_no_verdict_of_no_loss`.
