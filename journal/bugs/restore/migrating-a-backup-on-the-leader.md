# A restore halted a node that had dropped the backup's rules

**Found by** a model that tested the operator's procedures.

**Symptom.** A follower was stopped for the build without the old rules while an old backup was restored. It then halted with
`missing_rules` at every start.

**Cause.** The log held the backup under its old rules, so each node that replayed the restore needed them
([before](restore-without-the-backups-rules.md)).

**Fix.** The leader converts the backup to the active rules before it sends it, outside its event loop. `migrate_state()` sees the tick
at which the restore is staged.

**Test.** `OldBackupTest.needs_its_rules_on_no_other_node_once_the_leader_has_migrated_it`.

**Undecided rules.** A backup that arrived before a new cluster's first tick, or rules that activated during the conversion or the transfer,
were still converted in the log. The leader now stages a backup only if its rules are committed and equal to those of the conversion, and
otherwise converts it again. It activates no rules while a backup is staged, which delays a rollout by up to 60 s after an abandoned
restore. The tests are `test_a_backup_that_arrives_before_the_first_tick_replays_without_its_rules` and
`RestoreTest.postpones_a_rollout_so_that_its_entry_has_the_backups_rules`.

**A failover during the transfer.** The next leader converts the backup at another tick, and appended its bytes to its predecessor's. If they
differed, the checksum refused the restore. It now starts again once the log has discarded those parts, after 10 s. The test is
`RestoreTest.starts_again_if_the_next_leader_has_converted_the_backup_differently`.
