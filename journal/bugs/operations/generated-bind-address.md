# A generated `bind_address` ignored an edited `address`

**Found by** an independent tester (a model).

**Symptom.** After an edit of `address`, `cluster up` reported a ready cluster, and nothing listened on the new port.

**Cause.** The writer stored the default of `bind_address`.

**Fix.** It writes the key only if it was set. Existing files keep theirs, which cannot be told from a NAT configuration.

**Tests.** `ClusterConfigTest.writing_omits_a_default_bind_address`.
