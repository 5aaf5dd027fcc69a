# One CPU controller

## Problem

Six classes reacted to late frames, each with its own detector and timers: `QuotaDetector`, `HealthMonitor`, `LatenessMeter`, `WorkerRegulator`,
`OverloadTimer` and `FrameRateLimiter`. They had 44 time and ratio constants. Workers ran a busy loop to test an inferred quota. Pooled renderers that
overloaded their cores or their device made every session late for 1.1 s, and stolen time did not lower their capacity at all.

## Design

| Part | Question |
| --- | --- |
| `MarginController`, per worker and for the edge | How long has it been late, and which measure follows? |
| `CpuSupply` | How many cores does the edge really get? |
| `ServerRating` | What does it tell arrivals? |

`FrameQueue` and `CpuPacer`'s token bucket stay, as the means of choosing the frames that wait. Frame rates are a pure function of the lowest capacity of the last
0.55 to 1.1 s, which replaced three moving averages, a ramp and a hysteresis. Evacuation is proportional to the loss, which replaced two rates and three thresholds.

## Testing a limit without a busy loop

A quota shows only when it is exceeded, so some load must exceed it. The figures are simulated, from `tests/overload`: 40 sessions, which may miss 0.05%.

| Attempt | Result | Change |
| --- | --- | --- |
| The allowance grows whenever the edge is full, and admits whoever comes | Returning handovers overloaded it every 30 s: 114 handovers in 120 s and 0.26% missed. Waiting recoveries stayed, 52 sessions in room for 48, and 2.2% were missed. | Only lowered frame rates grow the allowance. Arrivals are on trial, and get no frame until it has passed. |
| A trial admits up to 1.3 times the limit | Joins came too slowly to disprove an ended limit within 1 s | All are admitted, and pacing bounds their load. |
| One window of 300 ms above the limit disproves it | A window that starts with a period and ends before a stall exceeds a real quota by over 10%: 70 sessions, 17% missed | The excess must last for over a period. |
| A trial passes if no stalls confirm the quota | Random stalls hid the quota's, and 52 sessions stayed in room for 20 | It passes undecided only if the demand fits. |
| Trials every 10 s, paced at 1.21 times the limit | 0.10% missed | 1.16 times, and intervals of 10 to 40 s |
| Stalls of 4 ms confirm a known quota | Stalls grew to 15 ms, and 3 of 6 seeds lost two refreshes in a row | 2 ms, and the allowance restarts at 97%: 0 of 30 seeds |

The busy loop was cheaper for players in one respect: it found the end of a quota within 5.5 s without any demand. Now a join or recovery waits 0.5 s for its trial, or up
to 40 s after trials have failed, and optional handovers return only after 3 minutes. In exchange, an idle edge sleeps, and a quota that ends amid stalls of 40 ms no longer
keeps frame rates low for 160 s.

Not built: reading stolen or idle time from `/proc/stat`. On a machine whose cores are all busy, it would refuse every arrival although frames are on time.

### Shorter waits

Failed trials are 10 to 40 s apart, and a handover starts one only after 3 minutes. The columns are the refreshes that the sessions missed under a lasting quota,
with waiting recoveries and with players who want to return. The limit is 0.05%.

| Allowance, disproof | Interval | Other change | Recoveries | Returns |
| --- | --- | --- | --- | --- |
| 1.2, 1.07 | 10 to 40 s; 180 s for handovers | | 0.030% | 0 |
| 1.2, 1.07 | 10 s | | 0.055% | 0.22% |
| 1.2, 1.07 | 10 s; 12 s | Handovers must disprove the limit | 0.055%; 0.73% | 0.003% |
| 1.2, 1.07 | 4 s | That, and two stalls confirm the quota | 0.026%, but random stalls failed 4 tests of ended quotas | 0.002% |
| 1.15, 1.05 | 2 s | A bucket of 5 ms | 0.027%, but 9 other tests failed | 0 |
| 1.13, 1.04 | 2 s | | 3.2%: a real quota was disproved | 0 |
| 1.17, 1.06 | 4, 4.5, 5, 5.5, 6, 7, 8, 9, 10 s | Handovers must disprove the limit | 0.055, 0.053, 0.039, 0.041, 0.038, 0.038, 0.034, 0.030, 0.033% | 0.002% at 5 s |

The first row stays. The last, at 8 s, was in use briefly: once clients added playout delay for an edge's stated pauses, its slower growth cost two refreshes in a row with 2 of 6
seeds, and the first row's ratios missed 0.052% at 8 s. The returns cost 0.22% because a trial whose few twins fitted passed undecided, and filled the quota's slack. Handovers still wait for
3 minutes: with trials that they had to win, none of 20 players had returned 30 s after a quota's end, so those trials only cancelled handovers. No wait of 0 exists: a
quota that the process cannot read shows only when it is exceeded, and each excess stalls every session.

## A full edge that stalls for 33 ms

Its players miss 0.94 to 1.09 refreshes each over ten seeds, against a goal of 1. No change met the goal, and none was kept:

| Change | Missed per player and stall |
| --- | --- |
| A backlog skips frames 2, 4 or 6 ms earlier | Up to 1.09, 1.38 and 1.52 |
| Deferral of the newest sessions starts after 600 ms instead of 250 | Up to 1.05, and 1.04 without keepalives |

## Stolen time

A limit from saturated renderers first lowered frame rates too. On real processes, 5 or 6 engines of 4 ms per frame on two cores then missed 15.5, 19.5 and 27.2% of their
refreshes at 48, 33 and 29% stolen time, against 14.5 and 8.7% without the controller at 27 and 26%. The likely cause is that the rates outlast each burst by seconds.
Without lowered rates, every session missed refreshes instead. The excess has to wait outside the renderers, where the edge can choose, and only while the supply is short.
The figures are simulated: the frames per second of six sessions, oldest first, whose engines need 1.44 cores and get 1.2.

| Signal that holds back the newest sessions | Frames per second | Why it failed |
| --- | --- | --- |
| Most renderers have a frame older than their stated latency, up to two ticks | 50, 49, 47, 50, 50, 48 | The stated latency follows the queue, until all buffers are full. |
| The same, up to one tick | 52, 55, 37, 38, 48, 57 | It lags the queue by a latency, and oscillates. |
| The frames in flight exceed the sum of latency times frame rate; each holds back two sessions | 52, 56, 59, 50, 49, 21 | A released session submits three ticks at once. |
| Each holds back one session, and a released one submits one frame per poll (kept) | 60, 60, 60, 60, 49, 10 | |

The window replaced the pool's count of refused ticks, the immediate frame rate limit for renderers, the limit without a period in `CpuSupply`, and the exception that kept that limit
from lowering frame rates. A latency that rises beyond a tick without a shared bottleneck looks like a queue, until [a probe](bugs/edge/render-latency-taken-for-queue.md) tells them apart.

The window did not replace `EncodingPacer`. With a window per worker in its place, an overloaded worker left 4 of 12 sessions unaffected, at a latency of 32 ms, against 4 to 7 at 12 ms.
A wrong guess on the way: releasing a session through the queue of completions. Those entries let the newest sessions' frames pass the oldest's, whose latency rose to 44 ms.

## Fewer limits for arrivals

Each resource kept four peaks of the frame cost, for three limits on arrivals. It now keeps the peak that sheds sessions, and the peak of arrival bursts, which only refuses. No
test of `tests/overload` separated the two designs. Nor did one notice the removal of the further 10% of slack under a quota, which stays since it stems from real processes.

The window has not been measured on real processes under stolen time. A hypervisor takes a core for tens of milliseconds at once, which no order of frames hides.

## Real processes

`benchmarks/overload.py --duration 25` ran on a quiet machine with 32 cores. 25d9a97, which has the five detectors, and 43beb6e ran at the same time on different cores.

| Experiment | 25d9a97 | 43beb6e | 3cf7ff5, earlier |
| --- | --- | --- | --- |
| `herd`, missed | 0.004 to 0.039% in six runs | 0.008, 0.012, 0.014, 0.041, **0.72, 6.5%** | **0.27, 0.43, 1.7%** |
| `quota`, missed | 0 to 0.004% | 0 to 0.001% | 0.001, 0.001, **3.6%** |
| `full-quota`, unaffected | 28 to 32% in six runs | **19** to 31% | **4**, 24, 21% |
| `full-quota-cheap`, unaffected | 27, 33, 28% | **0, 0, 0%** | **0, 0, 0%** |
| `full-shared-core`, unaffected | 56, 56, 41% | **0, 14**, 21% | 22, 47, 31% |
| `evacuation-quarter`, missed | 0.002, **0.08, 0.23%** | **67, 80, 81%** | **0.12**, 0, 0.002% |

At 3cf7ff5, `interface`, `shaped-ramp`, `shaped-herd`, `evacuation-quota` and `evacuation-stop` passed all three runs.

**The one controller is worse than the five detectors on real processes,** although it passes the same simulated tests. It leaves a lower capacity under a quota, 40 to 45 sessions against 48 to 51, and
the cause is not traced. A likely part is that frame rates follow the lowest recent capacity. In the simulator, 300 cheap sessions under a quota of 75% missed 36, 41 and 47% when the cost
of a frame varied by 0, 20 and 40% every 200 ms, and 100, 100 and 46 were unaffected. In `evacuation-quarter`, the players had left by recoveries, and at 43beb6e they
wait for a stalling source instead, which cannot pass the gate.

## Overload that feeds itself

The likely cause above was the smallest of three. We logged every load sample of real and simulated edges.

| Cause | Evidence | Change |
| --- | --- | --- |
| Each gap was a freeze report, also each gap of a lowered frame rate. 25d9a97 only counted them, and now each is logged and uploaded. | 300 players sent 39,013 in 14 s. Their JSON took 6% of the edge's CPU time, in bursts of about 10 ms twice per second, on top of the uploads. The pacer took that time from the frames, whose gaps were reported in turn. | Clients merge recurring `edge_late` freezes into one report per second. |
| Clients requested resends of frames that were only deferred, every 5 ms and from an allowance of 3 s | Simulated: requests rose from 8 to 2,291 per 50 ms, and frames fell from 566 to 0 at an unchanged load. | One request per two ticks while an edge is late or limits the session, unless its link is the cause |
| Dips of the estimate limited the oldest sessions | A frame costs 22 µs at the full rate and 32 to 62 µs at lowered rates, since a session's updates and omitted ticks remain. Each cut thus lowers the estimate further. Three samples without frames even became the idle load, which left a capacity of 1. | The sessions at the full rate follow the windowed maximum, and only the others' rates the minimum. A sample that sends statuses is not idle. |

**Wrong guesses.** The windowed maximum alone changed nothing: 0 of 300 players stayed unaffected. Nor did rendering limited sessions last even without a backlog, which we dropped.

In `CheapFrames`, 300 simulated players get 75% of their CPU time, and the cost of a frame varies by 40%. These are the unaffected players with two seeds. The simulator charges
a report only its datagram.

| Build | Quota | Shared core |
| --- | --- | --- |
| Before | 0, 0 | 36, 54 |
| Merged reports | 0, 0 | 4, 56 |
| Those and the windowed maximum | 0, 0 | 0, 63 |
| All, with the minimum in its place | 90, 72 | 85, 83 |
| All | 100, 82 | 96, 96 |

The last two rows also had a rule that limited sessions request no frame beyond their newest. Either rule sufficed, so the simpler one stayed. With it, seed 1 gives 100 and 94.

These are all runs of `benchmarks/overload.py --duration 25` on 32 Zen 3 cores, eight experiments at a time, with at most 10 ms stolen from the edge's core. The build was 7f889c42's
changes on e6bce1fe, with switches that disable them, and before the rule on resends excepted link limits. The fix of the idle load had no switch.

| Experiment | All changes | None | Without merged reports | Without the rule on resends | 25d9a97 |
| --- | --- | --- | --- | --- | --- |
| `full-quota-cheap`, unaffected % | 28, 33, 27, **10**, 29, 21 | **2, 1, 0** | **0, 0, 1** | 23, 20, **0** | 28, 26, 25 |
| `full-shared-core`, unaffected % | 38, 31, 40, 49, 39, 50 | **14**, 31, 45 | | | 42, 50, 50 |
| `full-quota`, unaffected % | 32, 32, 32 | | | | |
| `herd`, missed % | 0.033, **0.051**, 0.039, 0.006, 0.024, 0.008 | 0.006, 0.028, 0.004, **0.87**, 0.017, **0.25** | | | |
| `herd`, recoveries | 0, 0, **1, 3**, 0, **8** | **5, 3**, 0, 0, 0, **3** | | | |
| `evacuation-quarter`, missed % | 0.002, 0.002, **12.7** | | | | |
| `evacuation-quarter`, recoveries of 70 players | **69, 66, 36** | | | | |

- The run with 10% is not traced. Limited players still have longer gaps than with 25d9a97: up to 217 to 617 ms against 200 to 350.
- `herd` no longer collapses, but the script fails four of six runs, three of them for recoveries. The one recovery that we read, in another run, was an arrival's, whose generator is saturated.
- Simulated, 750 joins beside 100 residents whose frame cost varies by 40% cost those 9.3% of their refreshes before, and 2.1% now. Another sequence of costs gives 0.36%, and none with 100 joins. The likely cause is that
  handshakes keep half of the CPU time that was spare 150 ms earlier. [It was the smaller one](bugs/edge/joins-admitted-at-dips-of-the-cost.md).
- A quarter of the CPU time of 70 cheap sessions is 3 ms per period. The edge overruns it, and then stalls for 200 to 300 ms, so no gate can pass. Recoveries are the faster way out, and the
  run in which half of the players waited for a handover missed 12.7%. The script still demands handovers, and fails. Simulated players missed at most 0.05% from 3 s on, and 0.23% at 348cdbee, probably because they now wait
  longer for [a stalling source](starved-servers.md).
- `a_path_with_a_queue_of_600_ms_is_not_flooded_15_s_after_a_dip` depends on its seed: its shallow queue fails 5 of 48 seeds without the rule on resends. With the rule on link limits too, it failed 6, among them the test's
  own. We confined the rule to CPU time, which is what it protects.

## Limits that are physical

- An edge that stalls for 33 ms loses two frames of each session, and a full one has 5 to 10% of its time to catch up. The playout delay covers one of them, so one missed refresh per player is the floor, which seeds scatter around.
- An empty edge cannot tell a herd's cost of starting from its cost of playing. `known_issue_keeps_slack_from_a_herd_of_joins_while_empty` and `does_not_take_the_cost_of_a_join_herd_for_a_peak` give it the same early
  samples, and ask for opposite decisions.
- A renderer's latency of 8 ms comes out of a pose age of two ticks, so it takes 8 ms from the margin against stalls, or adds a tick of pose age.
