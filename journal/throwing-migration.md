# A `migrate_state` that threw ended every logic node

**Found by** a model that read the code.

**Symptom.** Once new rules activated, every node exited, and again at each replay.

**Cause.** The activation was committed before anybody had run the migration.

**Fix.** The leader lets its entries commit, migrates a copy of the world, and activates the rules only if that succeeds.
Skipping a failed migration on every replica would not do: a corrected build would replay the same entry differently. A
process tries each version once, since a long trial can cost it the leadership, and its successors would otherwise repeat
that forever. If it leads again, it activates without another trial, so a migration that throws only for the later state
still ends the nodes.

**Tests.** `ScoringCluster.rules_whose_migration_throws_do_not_activate_until_they_are_corrected`.

**Cost.** An activation stalls the leader for one copy and one more migration of the entities.
