# The end reason was still wrong after a cold copy or several restores

**Found by** a model that tested the operator's procedures, and one that reviewed [the first fix](end-reason-after-a-restore.md).

**Symptom.** A suspended client whose join was lost got `session_closed` or `session_replaced`: after a cold copy, after two restores, or
from an edge that had missed the restore.

**Cause.** `HistoryId` named only the last restore of a backup, and an edge ended a stream as replaced without consulting it.

**Fix.** The id lists the restores from which the world descends. A cold copy counts when an edge reports a tick that the log has not
reached, and the clock epoch has changed since the last restore; the tick before that change is the copy's last. The second condition
excludes the edges of a backup's cluster, which send the same report. An edge that has missed a restore ends the stream without a
reason, so the client learns the history in a handshake. Larger handshakes were rejected, since an edge would ignore an older client's
request instead of naming its version. A reply omits the oldest restores that do not fit.

**Tests.** `RolledBackSession.is_reported_*`, `SessionTracker.end_after_several_restores_depends_on_each_backup` and `ColdRestoreTest`.

**Cost and limits.** Snapshot version 6, and one more byte per handshake reply. A client that missed more than six restores
still got the wrong reason, since the oldest listed backup seemed to contain every earlier tick. The list now ends with a record that only bounds
its successor, so such a client gets `session_rolled_back` if its session has ended (`MissedRestores`). That errs towards a rollback: its join may have
survived all of them. [`recover`](../../recover-command.md) records a cold copy without any edge.
