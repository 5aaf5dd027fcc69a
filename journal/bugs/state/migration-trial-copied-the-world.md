# New rules stopped all frames in proportion to the world

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** With 5 million entities, a migration that changes one byte of each stopped frames for 5.3 s, and a node took up to 1,723 MiB. The tester measured 7.8 s for an empty one at 10 million.

**Cause.** The trial saved and loaded the whole world while the log waited.

**Fix, in part.** The trial holds only the changed entities, and copies the others only for a `find_nearest()` after a change. The same migration stops frames for 3.9 s with
up to 1,147 MiB, and an empty one causes no gap.

**Remainder.** `migrate_state()` gets all ids in one call and may read any entity, so no tick can run within it. It runs twice, since the trial must see
[the last state](throwing-migration.md). Keeping the trial's result would save the second call, but must store the changes in the order of a replay, and was not built.

**Tests.** `LargeMigration.trial_copies_no_unchanged_entity` and `TrialWorld`. `LogicLoad.migration_of_a_large_world_*` is still an expected failure.
