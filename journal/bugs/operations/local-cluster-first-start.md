# A copied cluster was called ready, and a failed key generation could not be repeated

**Found by** an independent model that tested the operator's tools.

**Symptom.** `cluster up` on a copy of a running cluster printed "ready" after its nodes had exited. After a write
error, `keys generate` refused its own truncated files.

**Cause.** The original's nodes answered the readiness queries. Key files were written in place.

**Fix.** `cluster up` starts nothing if a node answers without holding this directory's lock. A failed generation
removes what it has created.

**Test.** `key_lifecycle_test.py`.

**Cost and limits.** Two copies that start at the same moment are not detected. A killed generation, or a failed write
of `cluster.toml`, still leaves partial files.
