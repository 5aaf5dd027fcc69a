# Vote requests kept a voter from finishing its snapshot copy

**Found by** a model that tested the logic tier on real processes, and the second trigger by the simulator.

**Symptom.** While a removed voter still ran, a restarted follower was not ready after 30 s. Between two voters that could not reach
each other, a copy whose chunks took 212 ms never finished either.

**Cause.** [A copy fails](dead-copy-source.md) when candidates form a majority with the copying node. Any sender counted, also a removed
voter, which never learns of its removal. And a live source is silent while its chunk is in transit.

**Fix.** Only the voters that the source names count, since the copying node's log may precede the removal. The source must have been
silent for 100 ms, and after an abandoned copy for twice the time until the next one began. Plain doubling took over 60 s to converge at
1 Mbit/s, because each attempt queues more chunks.

**Tests.** `SnapshotCopy.finishes_while_a_removed_voter_campaigns` and `.finishes_on_a_slow_link_while_both_other_voters_campaign`.

**Cost.** One more request per copy. If several sources fail in a row before any reply, the wait for the last is longer, at most 8 s.
