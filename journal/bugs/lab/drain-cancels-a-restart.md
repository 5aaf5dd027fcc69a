# The end of a scenario's drain cancelled an overlapping restart

**Found by** an independent tester (a model).

**Symptom.** With `drain` at 3 s for 0.8 s and `restart` at 3.5 s, the edge never exited. Its fault record stayed open, which excused
every later gap on that edge: `run` printed "All promises held" for handovers that froze for 183 ms.

**Cause.** `/drain/cancel` also cancels the exit after SIGTERM. The simulator had the same mistake: its edge stopped draining, and exited
at the timeout.

**Fix.** The end of a drain changes nothing while a restart is active.

**Tests.** `RunCommandTest.the_end_of_a_drain_does_not_cancel_a_restart` and
`OverlappingFaults.a_short_drain_does_not_end_the_drain_of_a_restart`. Both failed without the fix.
