# A crash during a snapshot copy, or a clock step, looked like a rolled-back disk

**Found by** a model that tested consensus on real processes.

**Symptom.** Beside a dead voter, commits stopped after a voter was killed while it stored a copied snapshot, or after its
wall clock stepped while it was stopped.

**Cause.** The record named the snapshot's position, and a segment header and entries followed it, before the snapshot was
durable. A deposed leader's entries beyond the snapshot also looked like lost ones. A start compared the wall clock with the
record, and gave up at a difference.

**Fix.** The record keeps the earlier position, and the log's writes wait, until the copied snapshot is durable. Loading
skips entries of an earlier term than the snapshot's. A start treats a wall clock step as a running node does: the voters'
monotonic clocks refute it or not. For 1 s after a change of membership, a node repeats the exchange with a voter whose clock
it does not know yet every 50 ms.

**Tests.** `SnapshotCopy.crash_at_any_step_leaves_the_disk_intact`,
`WallClockStep.while_the_process_is_stopped_is_refuted_beside_a_dead_voter` and
`WallClockStep.is_refuted_by_a_new_voter_whose_first_clock_exchange_was_lost`. The simulator draws crashes in copies.

**Cost.** The entries after a copied snapshot are written after it instead of beside it.
