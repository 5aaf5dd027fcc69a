# A cold copy merged staggered timers

**Found by** a new tester (a model), on real processes.

**Symptom.** After `recover` from a copy of 14 s beside a running edge, 100 staggered timers ran in one tick, and stayed together. So they did if an edge returned only after a restore into a new cluster.

**Cause.** The edge's report makes the tick jump, and only a restore's own jump postponed the timers.

**Fix.** From format 9 on, the entry that jumps to the clock's floor adds the skipped ticks to the timers' offset, whatever raised the floor. That also replaces a pass over all timers.

**Test.** `ColdCopy.timers_keep_their_remaining_time_*`.
