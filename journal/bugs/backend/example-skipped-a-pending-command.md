# The example backend skipped a pending command after an undone restore of its database

**Found by** a tester (a model). The erased ticks were found by a review of the previous fix.

**Symptom.** A backup of the database has a pending command. An earlier backup is restored, and its writer uses that number for another command. After a return to the later backup, the pending
command counted as applied if the world could no longer compare the two, or had been restored too. Separately, a writer of 0.6.0 erased the confirmed ticks of a migrated database before it failed.

**Cause.** The world cannot reveal a restore that loses only commands which were never sent, so two histories of the database shared one producer name.

| Option | Result |
| --- | --- |
| Submit a command again that the world cannot compare | Rejected: after an ordinary restore, it has been applied since the backup, and would run twice. The world's replies are the same in both cases. |
| Stop until an operator decides | Rejected: every restore of a busy backend would stop it, and the operator knows no more. |
| A name per writer, or per 64 batches | Rejected: a world has 4,096. |
| **Detect the restore locally** | Chosen. |

**Fix.** Each `add_commands()` rewrites a file beside the database, and stores that file's content and ctime in its transaction. A mismatch starts a new name, so only one history adds commands to a name. The ctime reveals
a file that was restored with its directory. `tick` is now a generated column, which programs can read and the earlier writer cannot update.

**Remainder.** A snapshot of the file system preserves the ctime. After two such rollbacks the command is still skipped. The writer logs that it cannot confirm it and its tick stays NULL, unless the world was restored too.

**Tests.** `backend.BackendProcess.test_store_skips_no_pending_*`, `test_store_notices_*` and `test_store_upgrades_*`; four failed before. `test_store_repeats_no_*` is the opposite case.

**Cost.** One write of 16 bytes without an fsync per call. A move or a `chown` of the directory uses one producer name.
