# A rolled-back client was told not to reconnect

**Found by** a model that tested the operator's procedures, and one that reviewed the code.

**Symptom.** A client that was suspended during a restore got `session_replaced` or `session_closed`.

**Cause.** The reason came from comparing the client's last tick with the end of its incarnation. That end may be a tick of another
cluster, or only an upper bound once tombstones have been discarded.

**Fix.** `HistoryId` names the restore's tick and the backup's cluster and tick. A client that has not been live since the restore, and
whose join is not in the backup, reports `session_rolled_back`. Reporting that for every end before a restore was rejected: a handle
that was really replaced would reconnect and end its successor. See also [the second fix](end-reason-after-a-cold-copy.md).

**Tests.** `SessionTracker.end_is_a_rollback_only_if_the_backup_lacks_the_join` and
`RolledBackSession.is_reported_after_the_restored_log_has_discarded_a_later_tombstone`.
