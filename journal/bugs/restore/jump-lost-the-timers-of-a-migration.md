# The jump after a cold copy lost the timers of a migration

**Found by** a tester (a model), on real processes.

**Symptom.** All voters started on a cold copy with new rules, while the edges ran. In about one start of four, the timers that `migrate_state()` had set never ran.

**Cause.** The rules activated in the entry whose tick jumps. That entry added the jump to the timers' offset first, and the migration then ran at the tick before the jump. Its timers were due at once,
or never if the offset exceeded their tick.

**Fix.** The offset grows after the migration, so its timers are postponed like all others. Only the unreleased format 9 has the offset.

**Test.** `ColdCopy.timers_of_a_migration_*`.
