# A display at another rate than the declared one froze

**Found by** an independent model tester of the client library.

**Symptom.** The declared rate defaults to 60 Hz, and a phone changes its rate by itself. In the simulator, a display of 72 to
240 Hz that had declared 60 Hz had gaps of up to 200 ms. So had displays of 62 and 33 Hz.

**Cause.** `lock_phase` moves the due times to the nearest refresh. That follows a drift of 0.1%, but at another rate it moved
them by milliseconds at every refresh. The correction of that error waits during a handover, until it is 200 ms.

**Fix.** `RefreshMeter` sums the display times' errors against the assumed interval, less a tolerance of 0.5%. Once a sum
exceeds one interval, the mean interval of those refreshes replaces the assumed one. Jitter cancels in the sums, and an omitted
refresh adds nothing. A median of the intervals was rejected unbuilt, since 1 ms of jitter exceeds the tolerance. From the second
refresh in a row that comes a quarter of an interval early, the due times do not move. After 60 refreshes that fit the declared interval, it applies again.

A reviewing model broke the first version, which had neither rule. One early refresh stopped the lock, so jitter of 4 ms lost 11% of the frames.
After 1 s at 120 Hz the meter never returned to 60 Hz, which halved `freeze_ns`, and an imprecise measurement left the phase unlocked for seconds.

Another independent tester (a model) saw 55 to 57 frames per second with jitter of 5 ms. Two refreshes then differ by up to 10 ms, over half an
interval, so the lock slipped by a refresh and the meter adopted a wrong rate. The lock now finds the refresh from the mean phase, and the meter discards a sum
whose refreshes' count fits their time. Two early refreshes in a row still repeat a tick: under 100 of 36,000 refreshes have a wrong tick, against 3,726.

**Tests.** `PresentationTimelineTest.display_jitter_of_5_ms_rarely_repeats_or_skips_a_tick`,
`UndeclaredRate.displays_every_tick_that_the_display_can_show` (9 of its 12 pairs failed before) and `RefreshMeterTest`.

**Cost.** For 1 s after a return to the declared rate, `freeze_ns` can be too low.
