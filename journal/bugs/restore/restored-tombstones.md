# A restore revived tombstones and closed idle sessions

**Found by** a model that tested the operator's procedures.

**Symptom.** A player who had left shortly before the backup got `session_closed` for 60 s after the restore.

**Cause.** The backup's tombstones and activity counts continued where they were saved.

**Fix.** From log entry version 6, a restore renews every session and discards the tombstones. Their ticks still refuse delayed joins.
A second tester showed the same after a cold copy. From version 7, an edge's `AdvanceClockCommand` that reveals one has the same effect.
If the edges have restarted too, nothing tells a cold copy from a restart, and the tombstones last for up to 60 s.

**Tests.** `LogicStateTest.restore_renews_sessions_and_revives_no_tombstone`, `cold_copy_renews_sessions_and_revives_no_tombstone`,
and `ReleasedLog` for earlier entries.
