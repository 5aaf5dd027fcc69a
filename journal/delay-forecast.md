# Forecasting delays on a host that slows down

## Problem

A virtual machine becomes half as fast for seconds, in slices of a few milliseconds. With 40% of an edge host's core stolen in slices of 1 to 10 ms, and 46 to 58% used by its
edges, 0.8 to 6.4% of the refreshes were missed, and 15 to 61% of the handovers froze. Frames kept arriving about 21 ms before their refresh, because four rules withheld playout delay:

- The edge stated only pauses of 22 ms or more.
- A client counted only delays of over 26 ms, though a clean link may have 14 ms of playout delay.
- A period in which the edge was late counted as one pause, and a forecast needed two.
- A recent gap did not count while the edge was late.

## Design

- **One forecast, for the edge and the client.** `DelayForecast` predicts a length once two delays have reached it. From 26 ms on they may be a minute apart. Below, the interval halves
  with each 2 ms, as the tail of a clean link does, down to 0.2 s at 10 ms. Delays that follow each other within 500 ms predict up to four times their length, since their backlogs add up.
  A prediction lasts for several intervals, and for twice the time that its cause has lasted.
- **The edge measures for all sessions.** It sees every slice in its polls, and states the forecast in the existing field of each status. A join and a twin thus know it
  before their first frame, and so do clients of 0.6.0.
- **The lead rises by 1 ms in 3 ms** on an edge that is late or states a forecast, also near a handover. A join takes it at once.
- **A long path takes three quarters of the budget** for any forecast. On 63 machines, half of the missed refreshes had had less than that.
- **The worker keeps the order by deadline for 250 ms** after a poll that is 4 ms late. That took 8 ms before, and handovers had priority at once.
- **A backlog within three ticks of a release continues the previous deferral.** Released sessions otherwise restarted it again and again: of 12 sessions at 144% load, the 4 oldest were unaffected, and now at least 6. The test of a third of a core fails with 100 ms.

## Each change's own gain

Simulated: 100 players on two edges, with a slowdown from 3 to 6 s. *Riders* hand over around its onset. A frame costs 90 µs more than the default, unless stated. Cells are missed refreshes and frozen handovers,
summed over the seeds. *Old rules* is the new code with the old thresholds.

| Change | Condition | Without | With |
| --- | --- | --- | --- |
| The forecast with the ramp, against the old rules | 60% in slices of up to 15 ms, 40 µs more, 50 riders, 8 seeds | 281, 22 of 398 | 9, 3 of 400 |
| The same | 40%, 50 riders, 8 seeds | 47, 0 of 396 | 1, 0 of 400 |
| The ramp, against a step | The same | 376, 55 of 388 | 1, 0 of 400 |
| The ramp near handovers too | The same | 335, 57 of 400 | 1, 0 of 400 |
| No deferral after a stall of 4 ms | 56%, 20 riders, 12 seeds | 996, 21 of 218 | 56, 0 of 219 |
| Four times the length, not three | The same | 56, 0 | 23, 0 |
| No priority for handovers in those 250 ms | 50%, 50 riders, 12 seeds | 107, 15 of 554 | 9, 0 of 556 |

**A step of the lead is worse than no playout delay at all,** and so was the ramp at first, on a nearly saturated host. The cause was the queue: a backlog deferred the newest sessions,
whose frames were due, for the early requests of the others. Without any deferral, 1,201 missed refreshes became 22.

## Real processes

Alternating runs on a virtual machine with 32 cores and no stolen time. *Before* is da5d9107. *After* had the three attempts below that concern shared paths, the margin and quotas, which were dropped later, and other changes, such as the [balance of workers](worker-balance.md). A real-time process
takes its share of the edge host's cores for 10 s. Cells are the missed refreshes in percent, and the frozen handovers, of about 300 and 120 after the change.

| Set-up | Seed | Before | After | Load before the theft, after the change |
| --- | --- | --- | --- | --- |
| 720 players, two edges on one core, 40% stolen | 1 | 1.17, 151 | 0.037, 0 | 58% |
| | 2 | 0.84, 55 | 0.003, 0 | 53% |
| | 3 | 6.43, 303 | 0.003, 0 | 48% |
| | 4 | 2.78, 129 | **1.45**, 0 | 54% |
| | 5 | 1.61, 98 | **2.24, 7** | 56% |
| | 6 | 3.75, 235 | **0.99**, 0 | 55% |
| 300 players, two workers on two cores, 82% stolen | 1 | 6.49, 40 | **0.22**, 0 | 13% |
| | 2 | 7.49, 116 | **1.14, 1** | 15% |
| | 3 | 7.05, 56 | 0.004, 0 | 13% |

The remaining misses come in bursts of thousands, with 94 to 97% of the CPU time taken. That fits a backlog that outlasts the 250 ms and throttles the newest sessions, but I did not trace one.

A rush hour of 2,000 players on the reference link, three runs each: predicted frames 0 to 0.018% before and 0 to 0.007% after, pose age p99 36 ms in both, and tap latency p99 94 to 96 and 95 to 97 ms.
Sessions per edge core fell from 578 to 605 to 543 to 564. The balance of workers was measured to cost 3 to 4%, and the rest is not attributed. Three earlier runs on a machine with 11 to 18% of stolen time overloaded the host, and missed 5 to 8%.

**Cost.** While a host is slow, and for up to twice as long afterwards, its players' frames are predicted, and their tap latency p99 is 147 to 149 ms instead of about 90.

## What was tried

| Attempt | Result |
| --- | --- |
| Every frame's wait as a delay | Added lead makes more frames due at once, so an edge at 80% load sustained its own forecast. |
| Waits of over a tick | 5 missed refreshes against 7. A saturated edge then spent its first second on lead, and displayed 85% of its supply, not 90%. |
| The client's round trips, for delays under 26 ms | Stalls of up to 22 ms on all radios: 18 missed against 42. It took 2 ms of jitter for recurring delays unless twice the jitter was subtracted, and a recovery on 96 kbit/s then still took 2.4 s. Dropped, so a path's short stalls remain unforeseen. |
| The delays that half of a worker's sessions report | The same stalls: 18 against 79. On a path with 1.8 times the needed capacity, the edge then sent 1.8 times its bytes, probably as second renderings. Dropped. |
| Playout delay once the forecast plus 10 ms exceeds 26 ms | 79 against 88, but one of 100 handovers froze beside stalls of 16 ms. Dropped. |
| A forecast while a CPU quota paces the edge | Its oldest players missed refreshes, so that exception stays. |
| A rise of 1 ms in 2, 4, 5 or 8 | 2 is worse near saturation. 4 was too slow for the third of a series of 100 ms pauses. |
| Pausing the ramp while frames wait | 325 against 353, and 1,105 against 1,201 |
| Ordering frames by their refresh instead of their deadline | 337 against 353. I had expected this inversion to be the cause. |
| Publishing a rise at once, not with the next tick | 1,201 against 1,185 |
| No priority for any frame before its deadline | As good as the 250 ms, but a saturated edge displayed 87 to 89% of its supply. |
| A backlog only by the time of the refresh, not by the deadline that playout delay advances | At 97% load, 232 against 624. Two tests of CPU quotas failed with it, and I had no time to find out why. **The next thing to try.** |
| Delays from 8 or 12 ms on, not 10 | 62 and 88 against 72 |

## Open

Slices that a clean link's playout delay would cover earn more of it too. With 5% of stolen time in slices of up to 10 ms, a review measured 17% of predicted frames.

Nearly all simulated misses that remain fall into the first 200 ms of a slowdown. Only playout delay on a clean link would prevent them.

An earlier study saw about 160 missed refreshes and up to 51 frozen handovers 3 s after the theft had ended. Its scenario is the same for all seeds. In it, 161 players cross a boundary from 17 to 19 s, most of them in trams
of over 40, against at most 30 in any second before 16 s. The frozen handovers match one tram, at a time when clients had no added delay. Five of the six runs before the change missed 80 to 2,200 refreshes per second
after the theft, and those after it at most 1 from 16 s on, since the forecast still held. So the likely cause is a tram's twins on a loaded edge, and not the theft. A control run to prove that was spoiled by stolen time.
