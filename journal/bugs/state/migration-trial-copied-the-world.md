# New rules stopped all frames in proportion to the world

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** With 5 million entities, a migration that changes one byte of each stopped frames for 5.3 s, and a node took up to 1,723 MiB. The tester measured 7.8 s for an empty one at 10 million.

**Cause.** The trial saved and loaded the whole world while the log waited.

**Fix, in part.** The trial holds only the changed entities, and copies the others only for a `find_nearest()` after a change. The same migration stops frames for 3.9 s with
up to 1,147 MiB, and an empty one causes no gap.

**Second fix.** The trial records its changes in the order of the calls, and the activation stores them instead of calling `migrate_state()` again. Learners run the trial too. A node without a current result,
as in a replay, calls the rules as before. The same migration stops frames for 2.6 s with up to 1,257 MiB, with four voters on four cores.

**Remainder.** `migrate_state()` gets all ids in one call and may read any entity, so no tick can run within it. Storing the changes takes about as long as this cheap migration. In a profile, zeroing new pages
took 30%, hashing 12% and lookups 25%. Keeping each change's record index, and the memory of the trial at the node's start, should save half. Neither was measured.

**Tests.** `LargeMigration.*` and `TrialWorld`. `LogicLoad.migration_of_a_large_world_*` is still an expected failure.
