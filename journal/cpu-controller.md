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

## A full edge that stalls for 33 ms

Its players miss 0.94 to 1.09 refreshes each over ten seeds, against a goal of 1. No change met the goal, and none was kept:

| Change | Missed per player and stall |
| --- | --- |
| A backlog skips frames 2, 4 or 6 ms earlier | Up to 1.09, 1.38 and 1.52 |
| Deferral of the newest sessions starts after 600 ms instead of 250 | Up to 1.05, and 1.04 without keepalives |

## Stolen time

A limit from saturated renderers first lowered frame rates too. On real processes, 5 or 6 engines of 4 ms per frame on two cores then missed 15.5, 19.5 and 27.2% of their
refreshes at 48, 33 and 29% stolen time, against 14.5 and 8.7% without the controller at 27 and 26%. The likely cause is that the rates outlast each burst by seconds. That limit now only
refuses and sheds sessions, which was not measured again on real processes. Without a neighbor, lasting stolen time thus still affects every session (`StolenTime.known_issue`).
