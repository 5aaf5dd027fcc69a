# Handovers under hard conditions, on real processes

A developer (a model) made these runs with default settings, one at a time, on five cores of a virtual machine whose host was oversubscribed. Every run is listed, except one
lossy run with added logging on shared cores, which froze 4 of 305 handovers. Each player hands over every 10 s, for 40 s, or 60 s with H.264.
A run passes with a freeze p99 of 0, or for H.264 a flicker p99 of at most 1, if 90% of its handovers complete. Stolen and idle time are shares of all five cores.

Build A adds [the resend fix](bugs/edge/resends-during-short-stalls.md), [the blend's expiry](bugs/video/blend-expiry.md) and the first version of [slack after one gap](bugs/client/recurring-stalls.md) to 0.5.1.
B has its final version. Nice is 0.5.1 with logic nodes at a nice value of 10.

**Only the slow decoder passed every run.**

- Blackouts: the failures coincide with stolen time, and were not traced further.
- Lossy destination: the resend fix came from these runs. They miss the guard of 0.05% on missed refreshes even in the simulator, at 0.06 to 0.10%. There, 73% of those
  are in a session's first 0.5 s, when resends are off. Enabling them after a burst gave 0.05 to 0.07%, and was dropped.
  Only 97% of the simulated handovers complete, since one burst at any time after an attempt's first second cancels it. In a trial that cancelled only after a whole second
  of loss, 7 of 1,600 were cancelled instead of 53 of 1,605, and 1 froze instead of 0. That change is not in the product:
  `KnownIssue.handovers_onto_a_bursty_path_complete`.
- Logic restarts: with seed 282039, 19 of the 20 gaps in handovers came within 0.3 s of a logic node's start, so stolen time is not the only cause.
  A start still stalls the other processes for longer than a clean link's slack.
- H.264 saturates five cores, so these runs show nothing about flicker. Simulated at 360p, build B has a flicker p99 of 0.78 and 0.80 with seeds 42001 and 42002, and
  **1.48** with seed 7101, as 0.5.1 has.

## Blackouts of 40 ms without a warm-up, 80 players

| Build | Seed | Stolen | Idle | Completed | Cancelled | Frozen | Freeze p99, ms | Flicker p99 | Missed, % | Tap p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 1403 | 46.3% | 28% | 319 | 0 | 1 | 0 | 0.33 | 0.066 | 197 | pass |
| 0.5.1 | 769483 | 19.9% | 64% | 318 | 0 | 4 | 17 | 0.38 | 0.031 | 189 | **fail** |
| 0.5.1 | 282039 | 20.1% | 56% | 319 | 0 | 0 | 0 | 0.36 | 0.021 | 149 | pass |
| B | 42001 | 41.7% | 36% | 320 | 0 | 0 | 0 | 0.35 | 0.048 | 189 | pass |
| B | 42002 | 18.7% | 60% | 321 | 0 | 5 | 33 | 0.36 | 0.036 | 181 | **fail** |
| B | 42003 | 48.7% | 27% | 322 | 0 | 1 | 0 | 0.35 | 0.066 | 189 | pass |

## 10% loss in bursts of 5 at every second site, 80 players

| Build | Seed | Stolen | Idle | Completed | Cancelled | Frozen | Freeze p99, ms | Flicker p99 | Missed, % | Tap p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 674992 | 39.0% | 32% | 309 | 9 | 10 | 33 | 0.33 | 0.163 | 201 | **fail** |
| 0.5.1 | 235835 | 41.6% | 36% | 313 | 9 | 3 | 0 | 0.35 | 0.170 | 199 | pass |
| 0.5.1 | 570409 | 52.2% | 25% | 276 | 7 | 32 | 33 | 0.36 | 0.390 | 237 | **fail** |
| 0.5.1 | 41001 | 45.1% | 30% | 307 | 11 | 12 | 17 | 0.35 | 0.201 | 206 | **fail** |
| 0.5.1 | 41002 | 37.9% | 38% | 310 | 8 | 7 | 17 | 0.35 | 0.139 | 194 | **fail** |
| 0.5.1 | 41003 | 48.9% | 26% | 308 | 13 | 10 | 33 | 0.35 | 0.173 | 202 | **fail** |
| A | 41001 | 39.9% | 34% | 312 | 6 | 4 | 17 | 0.36 | 0.186 | 200 | **fail** |
| A | 41002 | 43.8% | 30% | 315 | 7 | 4 | 17 | 0.36 | 0.110 | 199 | **fail** |
| A | 41003 | 18.1% | 57% | 315 | 6 | 0 | 0 | 0.32 | 0.058 | 190 | pass |
| B | 42001 | 48.4% | 30% | 260 | 2 | 8 | 17 | 0.35 | 0.232 | 201 | **fail** |
| B | 42002 | 16.6% | 56% | 317 | 4 | 0 | 0 | 0.35 | 0.093 | 193 | pass |
| B | 42003 | 48.8% | 26% | 313 | 12 | 2 | 0 | 0.34 | 0.185 | 202 | pass |

## Six logic restarts, 120 players, all processes on two cores

| Build | Seed | Stolen | Idle | Completed | Cancelled | Frozen | Freeze p99, ms | Flicker p99 | Missed, % | Tap p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 1403 | 18.5% | 56% | 475 | 0 | 23 | 17 | 0.38 | 0.244 | 415 | **fail** |
| 0.5.1 | 769483 | 16.6% | 62% | 483 | 0 | 25 | 50 | 0.35 | 0.391 | 257 | **fail** |
| 0.5.1 | 282039 | 8.9% | 68% | 479 | 0 | 18 | 17 | 0.36 | 0.063 | 180 | **fail** |
| 0.5.1 | 41001 | 15.5% | 64% | 479 | 0 | 13 | 33 | 0.36 | 0.234 | 238 | **fail** |
| 0.5.1 | 41002 | 6.9% | 68% | 438 | 0 | 42 | 17 | 0.34 | 0.125 | 158 | **fail** |
| 0.5.1 | 41003 | 13.1% | 67% | 422 | 0 | 16 | 17 | 0.32 | 0.159 | 219 | **fail** |
| Nice | 41001 | 0.2% | 87% | 480 | 0 | 2 | 0 | 0.35 | 0.006 | 107 | pass |
| Nice | 41002 | 3.9% | 85% | 466 | 0 | 45 | 217 | 0.36 | 1.020 | 508 | **fail** |
| Nice | 41003 | 18.0% | 63% | 463 | 1 | 169 | 317 | 0.36 | 2.392 | 615 | **fail** |
| A | 41001 | 4.6% | 79% | 483 | 0 | 8 | 17 | 0.35 | 0.082 | 149 | **fail** |
| A | 41002 | 19.5% | 58% | 420 | 0 | 0 | 0 | 0.33 | 0.159 | 223 | pass |
| A | 41003 | 8.4% | 66% | 479 | 0 | 14 | 17 | 0.33 | 0.095 | 194 | **fail** |
| B | 42001 | 13.5% | 68% | 479 | 0 | 35 | 17 | 0.35 | 0.161 | 220 | **fail** |
| B | 42002 | 17.2% | 62% | 480 | 0 | 23 | 50 | 0.36 | 0.333 | 268 | **fail** |
| B | 42003 | 17.2% | 62% | 465 | 0 | 29 | 50 | 0.34 | 0.247 | 236 | **fail** |

## H.264 at 360p on 1.5 Mbit/s, 16 players

| Build | Seed | Stolen | Idle | Completed | Cancelled | Frozen | Freeze p99, ms | Flicker p99 | Missed, % | Tap p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 1403 | 17.4% | 4% | 16 | 54 | 16 | 283 | 0.78 | 21.219 | 749 | **fail** |
| 0.5.1 | 769483 | 11.1% | 4% | 26 | 53 | 26 | 233 | 0.83 | 13.840 | 647 | **fail** |
| 0.5.1 | 282039 | 6.6% | 6% | 28 | 50 | 24 | 233 | 0.74 | 11.335 | 636 | **fail** |
| B | 42001 | 5.2% | 27% | 73 | 11 | 10 | 100 | 0.82 | 1.670 | 344 | **fail** |
| B | 42002 | 11.4% | 6% | 23 | 52 | 23 | 267 | 0.81 | 16.929 | 724 | **fail** |
| B | 42003 | 15.1% | 4% | 19 | 51 | 18 | 233 | 0.74 | 14.846 | 622 | **fail** |

## H.264 at 720p with 1% loss in bursts of 4, 5 players

| Build | Seed | Stolen | Idle | Completed | Cancelled | Frozen | Freeze p99, ms | Flicker p99 | Missed, % | Tap p99, ms | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.1 | 1403 | 10.4% | 4% | 2 | 22 | 2 | 133 | 0.68 | 41.722 | 567 | **fail** |
| 0.5.1 | 769483 | 4.3% | 6% | 3 | 27 | 3 | 167 | 0.80 | 39.710 | 744 | **fail** |
| 0.5.1 | 282039 | 4.2% | 7% | 6 | 21 | 6 | 200 | 0.53 | 46.277 | 548 | **fail** |
| B | 42001 | 4.8% | 15% | 14 | 13 | 6 | 67 | 0.67 | 20.304 | 719 | **fail** |
| B | 42002 | 6.8% | 4% | 0 | 25 | 0 |  |  | 41.358 | 607 | **fail** |
| B | 42003 | 9.0% | 5% | 1 | 21 | 1 | 317 | 0.41 | 42.932 | 718 | **fail** |

## A decoder with 9 ms per frame, 60 ms per `create` and 30 ms per `destroy`

The C client has no seed. Three further runs did not start, since their installation lacked the headers.

| Build | Stolen | Completed | Reported freezes, ms | Counted by the application, ms | Result |
| --- | --- | --- | --- | --- | --- |
| 0.5.1 | 24.7% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |
| 0.5.1 | 9.7% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |
| 0.5.1 | 9.0% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |
| B | 5.9% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |
| B | 3.0% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |
| B | 9.2% | 4 of 4 | 0, 0, 0, 0 | 0, 0, 0, 0 | pass |

## H.264 again, with release 0.5.2 on 16 cores

Every handover completed. The flicker of 1.12 was not traced, and neither were the freezes at 720p, where the load generator lagged by 19 to 23 ms at p99.

| Condition | Seed | Stolen | Completed | Frozen | Freeze p99, ms | Flicker p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 360p | 51001 | 29.9% | 88 | 0 | 0 | 0.78 |
| 360p | 51002 | 7.1% | 87 | 0 | 0 | 0.80 |
| 360p | 51003 | 9.1% | 87 | 0 | 0 | **1.12** |
| 720p | 51001 | 7.0% | 28 | 2 | **67** | 0.77 |
| 720p | 51002 | 8.9% | 27 | 4 | **67** | 0.71 |
| 720p | 51003 | 3.6% | 27 | 0 | 0 | 0.67 |
