# Rare short pauses added playout delay

**Found by** an independent model's review of [the forecast of delays](../../delay-forecast.md).

**Symptom.** An edge that paused for 10 ms every 300 ms had a tap latency p99 of 149 ms, although the least playout delay covers such pauses.

**Cause.** Any two delays within 500 ms predicted a cluster of up to four times their length, also if such a cluster would have been forgotten before its end.

**Fix.** The three intervals of a cluster must fit into the memory time of its length. That changes only delays under 16 ms.

**Also tried.** An interval of ten times the length predicted 3% of the frames instead of 23% with 5% of stolen time in random slices, and 15% instead of 57% with 10%. But it also changed
the forecasts of long delays, and two tests of overload failed. A quarter of the memory time failed seed 1 of the test of a nearly saturated host. Of 16 seeds, three exceed that
test's limit with every variant and without the fix.

**Open.** Random slices still come close together now and then, and earn playout delay.

**Test.** `SlowedHost.stalls_that_the_least_playout_delay_covers_keep_the_reference_guards`.
