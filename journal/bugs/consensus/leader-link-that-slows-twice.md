# A leader whose link slowed twice within 30 s froze everybody

**Found by** an independent tester (a model), with delaying proxies.

**Symptom.** A node transferred leadership from behind a slow link, and led again soon after. When its delay then rose to 500 ms, frames stopped for 9 to 34 s.

**Cause.** The cooldown of 30 s after a transfer, which keeps two leaders with slow disks from alternating, also suppressed `RoundTripComparison`.

**Fix.** The cooldown applies only to `SuccessorSearch`. The gain that `RoundTripComparison` requires rules out circular transfers under steady delays.

**Test.** `Failover.moves_leadership_again_if_the_same_link_slows_twice`.

**Cost.** A leader with slow commits also sends probes during the cooldown.
