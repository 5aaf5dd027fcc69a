# An edge with over 64 MiB of records never got a feed again

**Found by** three independent models' tests: of limits, of recorded histories, and a review.

**Symptom.** After a feed failover, 300 players with 64 records of 4 KiB each had no frame for good. The logic nodes built ten snapshots of
79 MB per second, and closed each connection with "the send queue is full".

**Cause.** The feed's flow control exempts a snapshot, but the connection's limit of 64 MiB did not, so the message behind it closed the
connection. A snapshot of over 512 MiB would have been refused by the edge. The pacing of snapshots counted only entities. An edge saw only complete
messages, so it also abandoned a snapshot that took over 500 ms, and closed a spare connection during a slow update.

**Fix.** No message counts more than 16 MiB against the queue's limit, so an edge that reads nothing is still disconnected after at most five.
An edge accepts any frame size from a logic node. Snapshots are paced by their size too. The connection reports the bytes of an incomplete message,
so a spare connection stays open while they arrive, and a snapshot continues past its timeout if it will end within the next attempt's.

The first version never timed out a snapshot that was arriving. A new tester (a model) showed that one standby on a link of 400 kbit/s then froze an edge's
players for 15 s, beside healthy nodes.

**Tests.** `daemon.ConnectionTest.snapshots_above_the_queue_limit_arrive_with_the_messages_behind_them`, and `replica.*SpareSnapshotTest.*`, two of
which were expected failures. Their fixture now reports the bytes of a slow transfer.

**Cost.** A snapshot of over 1.5 s still restarts at another node, with a doubled timeout, since the edge cannot tell whose link is narrow. A snapshot is still one message, which
the node builds on its event loop and the edge's players wait for.
