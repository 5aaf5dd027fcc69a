# A backup held a state that the quorum had rejected

**Found by** an independent model's test of the core. One voter's rules differed between checkpoints only. All 6 of its backups held its data, which players saw after a restore.

**Cause.** A backup or log snapshot started at any tick, and counted as verified once a later checkpoint matched. A divergence can be transient.

**Fix.** The state itself must be a checkpoint in the log, or be confirmed by peers like a tick of the feed. Otherwise the snapshot is discarded, and a backup starts again.
A node that currently confirms nothing, as in a replay, starts only at a checkpoint, and ends its batch of entries there.

**A failed attempt** relied on checkpoints alone. With timers that took 75% of the time, leaders skipped about half of those at which a snapshot had started, and a restart took 8.8 s instead of under 5 s.

**Tests.** `logic.TransientDivergenceTest.*`, `logic.SnapshotWriter.trusts_no_checkpoint_that_the_log_has_skipped`.

**Cost.** None for a healthy node. No format changes.
