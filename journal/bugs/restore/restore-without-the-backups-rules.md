# A restore depended on each node's build

**Found by** a model that tested the operator's procedures.

**Symptom.** During a restart that dropped old rules, the leader restored a backup that its followers skipped. It halted, its players
were rolled back, and the command reported a restore.

**Cause.** Only the leader's build was checked, and the state machine skipped a backup whose rules it lacked.

**Fix.** Members report their oldest rules. The leader refuses the restore, or stops sending it, if one lacks the backup's. A node that
meets such a restore in the log halts with `missing_rules`. Waiting for silent members was rejected, since it would forbid a restore
beside a dead node.

**Tests.** `OldBackupTest` in `tests/logic/restore_test.cpp`.

**Regression.** Once the leader [converted the backup](migrating-a-backup-on-the-leader.md), it compared the members' rules with the
converted version, so a restore succeeded or failed depending on which node led. A rerun of the tester's script showed it; the unit tests
bypass the conversion. The check uses the file's version again. The test is
`test_a_restore_is_refused_if_a_follower_has_dropped_the_backups_rules`.
