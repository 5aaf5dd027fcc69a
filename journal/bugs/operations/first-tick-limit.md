# A valid first_tick gave a cluster that never played

**Found by** two independent models, which tested the operator's tools and large worlds.

**Symptom.** `config validate` accepted Unix time × 60, and the edges then discarded every feed message.

**Cause.** The key allowed 2^63 - 1, and the protocol 2^36.

**Fix.** The limit is 6 × 10^10, which leaves 4.6 years. The first choice, 2^35, would have refused configurations that
play for up to 18 years.

**Test.** `test_a_first_tick_that_edges_cannot_accept_is_invalid`.

**Cost and limits.** A running cluster with a higher value must delete the key, which only a new cluster reads.
