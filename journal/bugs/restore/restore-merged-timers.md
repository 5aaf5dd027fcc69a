# A restore merged staggered timers for good

**Found by** an independent model's review, and shown on real processes.

**Symptom.** After the restore of a backup of 11 s, 60,000 periodic timers ran in one tick of each period, with gaps of 850 ms.

**Cause.** The cluster's tick stays, and the backup's timers kept their absolute ticks.

**Fix.** From format 9 on, timers have a common offset, to which the restore's entry adds the backup's age in constant time. There is no gap of over 100 ms. Postponing them in the
conversion would need no format, but the upload takes seconds, whose timers would still merge.

**Tests.** `LogicLoad.restore_keeps_periodic_timers_staggered` and `LargeRestore.timers_keep_their_remaining_time_from_format_9_on`.
