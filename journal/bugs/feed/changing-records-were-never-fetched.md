# Records that changed in every tick were never fetched

**Found by** a new tester (a model), on real processes, as a regression of [an earlier fix](record-changes-filled-the-feed.md).

**Symptom.** 40 players rewrote 2 records of 4 KiB in every tick, on links without a limit. Eight of them got 0 to 2% of their frames. Release 0.6.0 played.

**Cause.** The token bucket's refill was a constant. A fetch of a record that changes in every tick returns newer data than its digest, so the sessions beyond 256 KiB per tick never became complete.

**Fix.** `RecordChangeRate` adapts the refill to the link. It grows by 1/16 with each large update whose round trip is within two ticks of the connection's minimum, and halves with each other update,
between 256 KiB and 4 MiB. Sending everything until `SendWindow` shows a backlog was not tried: in the earlier case, 16 MB would leave before the first acknowledgement.

The players now get 100% of their frames, also with 6 records. The earlier case's bystander gets 99%.

**Cost.** An overloaded link is probed, so its feed lags by up to 8 ticks at times, and the edge may then change its node.
After a step in the load that exceeds the bucket, some sessions wait until the refill has grown. A connection whose path slows by more than two ticks keeps the least refill.
On a link that cannot carry the changes, the same sessions still wait.

**Test.** `RecordFetching/ChangingRecords`.
