# The records of arriving sessions froze an edge's residents

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** After an edge's crash, 150 players with accounts of 256 KiB took 9 s to recover on links of 200 Mbit/s, and the neighbor's own players froze for 3 s.

**Cause.** Each arrival's whole account was part of the tick's update, and of every snapshot that the resulting delay caused.

**Fix.** Updates name the records by their digests, and the edge [fetches](../../record-fetching.md) those that it lacks from all its nodes. The recoveries take 1.0 s, and the residents have no gap.
A `RecordSet` is now built once per change of its account, where each stored record used to hash all digests again.

**Tests.** `replica.RecordFetching.*` and `backend.FullAccounts.*`.
