# New rules stopped all frames in proportion to the world

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** With 5 million entities, a migration that changes one byte of each stopped frames for 5.3 s, and a node took up to 1,723 MiB. The tester measured 7.8 s for an empty one at 10 million.

**Cause.** The trial saved and loaded the whole world while the log waited.

**Fix, in part.** The trial holds only the changed entities, and copies the others only for a `find_nearest()` after a change. The same migration stops frames for 3.9 s with
up to 1,147 MiB, and an empty one causes no gap.

**Second fix.** The trial records its changes in the order of the calls, and the activation stores them instead of calling `migrate_state()` again. Learners run the trial too. A node without a current result,
as in a replay, calls the rules as before. The same migration stops frames for 2.6 s with up to 1,257 MiB, with four voters on four cores.

**Third fix.** A change keeps its record's index, so a put and the activation need no lookup. In one process beside compilers, 5 million entities took 2.1 to 3.2 s of CPU time instead of 3.9 to 5.4 s, and 116 MiB less.
With random ids, they took 5.5 to 5.9 s instead of 6.1 to 6.8 s. Trying the next record before each lookup was undone: it halved the trial's user time for consecutive ids, and raised it from 3.2 to 5.7 s for random ones.

**Remainder.** `migrate_state()` gets all ids in one call and may read any entity, so no tick can run within it. In a profile, zeroing new pages
takes 33%, lookups 25% and hashing 10%. Recording only an entity's changed words would save up to 40% of that memory, and was not built.

**Tests.** `LargeMigration.*` and `TrialWorld`. `LogicLoad.known_issue_migration_of_a_large_world_*` is still an expected failure.
