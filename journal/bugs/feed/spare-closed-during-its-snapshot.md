# A spare feed connection was closed during its snapshot

**Found by** an independent tester (a model).

**Symptom.** An edge with a snapshot of 0.77 MB and a backhaul of 10 Mbit/s delivered no more frames after its only configured
feed node had died, although all voters were healthy.

**Cause.** Pongs queue behind a snapshot, so the spare connection did not advance for 500 ms and got a new target. The selector's
timeout never doubled. With one voter, the 1 s for connecting had covered such a snapshot until silent spares were left sooner.

**Fix.** The spare with the newest subscription keeps its target for twice the candidate's timeout, unless the selector replaces it,
and for 500 ms after its snapshot, whose tick may equal the last pong's. A candidate that is closed after its timeout doubles the
next timeout, as a replaced one does.

**Tests.** `SpareSnapshotTest.slow_snapshot_arrives_and_its_connection_stays_active`. The fixture's other tests show that a silent
spare is still left.

**Cost.** A spare that becomes silent during its snapshot is left after the candidate's timeout, or after twice that (at least 1 s)
if no other node answers, instead of 500 ms. Each attempt that times out still sends part of a snapshot.

Both of the following were [fixed later](snapshots-above-the-queue-limit.md).

**Open.** A failover still restarts a snapshot that takes over 500 ms, so frames pause for 0.8 to 2.4 s at 0.77 MB and 6 to 10 Mbit/s.
In `SpareSnapshotTest.known_issue_failover_requests_a_slow_snapshot_once`, a snapshot of 1.03 s is requested 2 or 3 times.

**Open: a later update.** Another independent tester (a model) found that the fix protects only a subscription's first snapshot.
A later update that takes over 500 ms makes `is_advancing` false, so `SpareFeedNodes::update_targets` closes the active connection.
At 0.77 MB and 5 Mbit/s, another player's frames paused for 3.0 to 3.3 s, against 0.8 to 1.8 s on a configured connection, both with
31 to 44% of CPU time stolen. `SpareSnapshotTest.known_issue_slow_update_keeps_its_connection_active` shows the closure.
No fix was tried. `FeedClient` sees only complete messages, so it cannot distinguish this from a silent node, and the test models the
update as a delay of all responses. A fix could count an incomplete message's bytes as progress; the fixture must then report them too.
