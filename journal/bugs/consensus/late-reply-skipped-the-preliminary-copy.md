# A late reply skipped the preliminary copy

**Found by** an independent tester (a model).

**Symptom.** A voter returned to a snapshot from before an edge's start. It did not await that edge, although the lagging voter's log had the
lease, and the inputs that the edge had acknowledged were lost.

**Cause.** The snapshot's lease holders had reported before the lagging voter replied. That reply opened the gate at once, while the
[copy that reveals later leases](inactive-voter-and-dead-edges.md) needs 100 ms of an unchanged log.

**Fix.** The edges' reports open no gate while an intact voter's log is ahead. They start the copy, and the next gate awaits the lease holders
of the copied state.

**Test.** `RevertedVoter.awaits_an_edge_whose_lease_began_after_the_snapshot`.

**Remainder.** An edge whose lease no reachable voter knows as committed is a witness only if it reports in time.
