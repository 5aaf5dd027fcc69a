# A restore halted a node that had dropped the backup's rules

**Found by** a model that tested the operator's procedures.

**Symptom.** A follower was stopped for the build without the old rules while an old backup was restored. It then halted with
`missing_rules` at every start.

**Cause.** The log held the backup under its old rules, so each node that replayed the restore needed them
([before](restore-without-the-backups-rules.md)).

**Fix.** The leader converts the backup to the active rules before it sends it, outside its event loop. `migrate_state()` sees the tick
at which the restore is staged.

**Test.** `OldBackupTest.needs_its_rules_on_no_other_node_once_the_leader_has_migrated_it`.

**Limits.** A backup that arrives before a new cluster's first tick, or rules that activate during the transfer, are still converted in
the log.
