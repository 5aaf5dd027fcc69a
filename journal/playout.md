# The playout controller

[Stable playout](stable-playout.md) has since changed the rounding of the lead, the parity and the limits on slack.
[Input deadlines](input-deadlines.md) then replaced those limits, the fitted tail and the repetition of inputs.

## Problem

Any stall of over 15 ms on a frame's path was a freeze, and a slower site cost repeated refreshes. The design study
measured a p99 freeze of 33 ms with 40 ms blackouts, 67 ms with 26 to 88 ms, and 50 ms with bursts of 4 packets. Without
added lead I got 50, 83 and 100 ms, now with the inter-frame codec. A fixed `handover_extra_lead_ms` left 17 ms in the study.

Unless marked real, figures are from `benchmarks/radio_conditions.py --simulate --players 300`, in milliseconds. A run has
about 270 handovers, so its p99 is the third worst.

## Design

- **One measure.** A frame's delay counts from its earliest possible arrival, resends included, so stalls, blackouts, bursts and
  an edge's pauses are all gaps, and the lead does not affect the measure.
- **Peaks over threshold, not a histogram's quantile.** A handover's window needs a rate of 1 in 10,000 frames, and 20 s of
  warm-up hold about 15 gaps. An exponential tail is fitted to the ten longest.
- **State lag, not a later display.** The mapping is chosen at the join. An edge waits for the lagged state until the frame's
  deadline, so the lag does not shorten the 30 ticks that hide a leader failover.
- **The edge's deadline stays late.** It waits for a held or repeated pose, and uses an older one only at the deadline.
- **A resend request repeats the pose,** since a blackout drops both directions, and is sent every 5 ms without waiting for
  the round trip. A new input is repeated in the same way.
- **The lead ends 0.5 ms short of a whole tick.** With one pose per refresh, that took pose age p99 from 52 to 36 ms.

## Freeze against tap latency

Freeze p99 / tap latency p99, seed 1. The fixed leads were a temporary patch, with the controller's resends and parity. Bold
meets the freeze limit and the tap guard.

| Added lead | Reference | Blackout 40 | Blackout 26–88 | Bursts of 4 | Bursts of 20 ms | Backhaul 2–28 | Stall 80 | Edge pause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | **0 / 91** | 50 / 91 | 83 / 91 | 100 / 144 | 150 / 131 | **0 / 123** | 67 / 140 | 33 / 100 |
| 20 | **0 / 109** | 17 / 109 | 50 / 109 | 17 / 129 | 67 / 129 | **0 / 150** | 50 / 156 | **0 / 116** |
| 40 | 0 / 128 | **0 / 129** | 33 / 129 | **0 / 148** | 33 / 149 | 0 / 170 | 17 / 173 | **0 / 134** |
| 60 | 0 / 148 | **0 / 148** | 17 / 148 | **0 / 167** | 33 / 171 | 0 / 189 | **0 / 195** | 0 / 153 |
| 85 | 0 / 173 | 0 / 173 | **0 / 174** | **0 / 194** | **0 / 195** | 0 / 215 | 0 / 222 | 0 / 181 |
| 110 | 0 / 190 | 0 / 190 | **0 / 190** | 0 / 202 | 0 / 206 | 0 / 223 | 0 / 236 | 0 / 198 |
| Controller | **0 / 91** | **0 / 120** | **0 / 167** | **0 / 192** | **0 / 195** | **0 / 123** | **0 / 190** | **0 / 123** |

No fixed lead meets more than four columns, and any above 0 breaks the reference guard on pose age. The controller overspends on bursts of packets, which 40 ms would cover: it
cannot tell them from bursts in time early enough. On the reference link, view error p99 is 0.19° without added lead, and 0.6°, 0.9°,
1.2°, 2.1° and 2.6° with the fixed leads, for the synthetic head. With the recorded head and the controller (100 players), it is 2.9° on
the reference link, 3.8° and 4.5° with the blackouts, 5.9° with the pauses, 10° with the stalls and 13° with the bursts.

## What was tried

Rows with several changes were not measured singly.

| Step | Result |
| --- | --- |
| First version: 10 ms of margin on every gap, `tile` | Tap p99 206 and 210 with bursts, 208 with stalls, 157 with pauses: all above their guards |
| 2 ms of margin away from handovers, lag capped by the budget, inputs repeated | 162, 194, 193 and 128; bursts in time missed 0.056% of refreshes |
| The same with `inter` | 0.15% and freezes up to 233 ms: a frame that missed its refresh was no longer requested, and took the whole lead's frames with it |
| Requesting such frames after their refresh | 0.075% |
| Also acknowledged references under random bursts | 0.038%, for 21% more bytes |
| Also a prior scale of 25 ms for random bursts | 0.016%. The misses had come from sessions whose ten samples underestimated the tail. |
| Extrapolation limited to 55% of the budget, not 70% | 0.044%, and the same tap p99, which the handovers' share sets |
| State lag 5 or 9 ms shorter for gaps without loss | Stalls missed up to 0.052% and 0.081%, for 2 to 3 ms of tap latency. 3 ms was kept. |
| 4 ms of margin near handovers, not 10 | A frozen p99 in one stall run of four, for no gain |
| 2 ms of margin on the sites' expected gap | 98.6% of the 26–88 ms blackouts bridged in the worst run; the margin is now 10 ms unless the session has met such gaps |
| Slack for a series of resends after the first burst | 2% loss in bursts of 5 with 5 s of warm-up: freeze p99 from 50 to 0. Triggering on any four losses in a tick also caught 5% independent loss, so the mean burst length decides. |
| Resends on every new link for 20 s | Dropped: four tests of a falling bandwidth failed. So a link's first burst still costs refreshes: about 0.07% in a 20 s run at 1% loss in bursts of 3. |

**Unbounded resends collapsed on real processes.** On hosts that stalled, late frames were requested every 5 ms and each
request brought five datagrams: up to 56 KB per frame and 92% missed refreshes. The simulator has no CPU limit and never
showed it. Requests and resends now have token buckets, and none is sent while earlier frames still arrive. On hosts whose
load generator lagged by up to 340 ms, bytes then stayed below 2.4 KB and missed refreshes at most 3.3%.

## Not solved

- Bursts of 20 ms froze the p99 for 17 ms in two of six seeds. With the exponential tail, about 0.5% of the handovers meet a
  burst beyond the slack that the tap guard allows, and a run of 270 handovers often has three.
- The stall and burst conditions are within 1 to 10 ms of the 200 ms guard in virtual time, and real processes add about as much.
- A step from 3 to 30 ms one way exceeds a clean link's slack, and freezes the handovers that span it for 33 ms. Bridging it
  needs 30 ms more lead in every handover, which breaks the guards on pose age and predicted frames.

## Real processes with 2,000 players

First, f9b780f with three runs at once, each on 10 cores. During the first five conditions the edges and the load generator
took over 9 of the 10 cores, and the generator lagged by 60 to 530 ms at p99. The later conditions, and three longer
reference runs after them, took about 8.5 cores and lagged by a few milliseconds. Why the machine was slower during those
seven minutes is not known. The runs show that overload still feeds itself: the reference link's bytes per frame rose sixfold.

| Condition | Seed | Handovers | Freeze p99 | Freeze p99.9 | Missed % | Bridged % | Tap p50 | Tap p99 | Pose age p99 | View error p99 | Predicted % | Bytes | Ungated | Missed limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| backhaul | 1 | 1726 | 0 | 0 | 0.0001 |  | 98 | 124 | 36 | 0.19 | 0.1692 | 1422.9 | 0 | none |
| backhaul | 2 | 1602 | 0 | 0 | 0.0002 |  | 99 | 125 | 36 | 0.19 | 0.9675 | 1435.3 | 0 | none |
| backhaul | 3 | 1686 | 0 | 0 | 0.0003 |  | 101 | 126 | 36 | 0.19 | 0.3404 | 1422.1 | 0 | none |
| blackout-26-88 | 1 | 1765 | 433.333 | 600 | 8.9069 | 35.6018 | 170 | 359 | 202 | 2.78 | 99.9348 | 2645.2 | 1 | promises and several guards |
| blackout-26-88 | 2 | 1687 | 366.666 | 466.667 | 7.6431 | 39.477 | 172 | 354 | 202 | 2.57 | 99.9151 | 2618.2 | 3 | promises and several guards |
| blackout-26-88 | 3 | 1958 | 316.666 | 566.667 | 9.2668 | 44.3811 | 169 | 349 | 202 | 2.66 | 99.939 | 2600.7 | 3 | promises and several guards |
| blackout-40 | 1 | 3471 | 1350 | 2350 | 38.671 | 20.3252 | 226 | 982 | 286 | 6.53 | 99.8487 | 6284.8 | 11 | promises and several guards |
| blackout-40 | 2 | 4526 | 766.667 | 1166.67 | 29.2532 | 21.6475 | 208 | 698 | 269 | 5.31 | 99.9865 | 5300.3 | 35 | promises and several guards |
| blackout-40 | 3 | 5479 | 1066.67 | 1616.67 | 30.2391 | 21.6324 | 212 | 893 | 269 | 5.6 | 99.9591 | 5484.7 | 44 | promises and several guards |
| burst-packets | 1 | 1719 | 299.999 | 633.333 | 5.2884 |  | 188 | 370 | 202 | 2.83 | 99.9941 | 2763.3 | 4 | promises and several guards |
| burst-packets | 2 | 1751 | 266.667 | 533.333 | 3.4434 |  | 189 | 335 | 186 | 2.59 | 99.995 | 2716.2 | 4 | promises and several guards |
| burst-packets | 3 | 1845 | 250 | 333.333 | 4.7513 |  | 187 | 355 | 186 | 2.74 | 99.9957 | 2721.8 | 0 | promises and several guards |
| burst-time | 1 | 1745 | 250 | 1583.33 | 2.7752 |  | 181 | 332 | 169 | 2.4 | 99.9899 | 2546.4 | 2 | promises and several guards |
| burst-time | 2 | 1628 | 166.667 | 350 | 1.5335 |  | 181 | 277 | 169 | 2.29 | 99.9855 | 2572.9 | 0 | promises and several guards |
| burst-time | 3 | 1769 | 316.666 | 733.333 | 3.9211 |  | 182 | 345 | 186 | 2.56 | 99.9967 | 2653.3 | 3 | promises and several guards |
| edge-pause | 1 | 1732 | 0 | 16.667 | 0.0252 |  | 98 | 149 | 119 | 0.65 | 97.1021 | 1673.6 | 0 | none |
| edge-pause | 2 | 1592 | 0 | 0 | 0.0027 |  | 99 | 132 | 86 | 0.63 | 95.2631 | 1672.1 | 0 | none |
| edge-pause | 3 | 1695 | 0 | 0 | 0.0025 |  | 96 | 132 | 86 | 0.62 | 91.4777 | 1621.3 | 0 | none |
| reference | 1 | 3217 | 2150 | 4900 | 59.7341 |  | 347 | 3091 | 352 | 8.66 | 99.3521 | 8216.4 | 61 | promises and several guards |
| reference | 2 | 3116 | 2833.33 | 4266.67 | 59.7991 |  | 344 | 2673 | 352 | 8.83 | 99.664 | 8495.4 | 15 | promises and several guards |
| reference | 3 | 1685 | 1983.33 | 4116.67 | 61.4803 |  | 342 | 2356 | 352 | 9.38 | 99.8956 | 8702.7 | 9 | promises and several guards |
| wifi-stall | 1 | 1738 | 0 | 0 | 0.0103 |  | 132 | 200 | 119 | 1.28 | 100 | 1897.8 | 0 | none |
| wifi-stall | 2 | 1592 | 0 | 16.666 | 0.0143 |  | 133 | 201 | 119 | 1.26 | 100 | 1914.4 | 0 | tap_latency_p99_ms |
| wifi-stall | 3 | 1686 | 0 | 0 | 0.0125 |  | 130 | 199 | 119 | 1.27 | 100 | 1881.4 | 0 | none |

Then those five conditions on a7bc41c, whose load generator has 150 players per thread instead of 300, with two runs at
once on 16 cores each:

| Condition | Seed | Handovers | Freeze p99 | Freeze p99.9 | Missed % | Bridged % | Tap p50 | Tap p99 | Pose age p99 | View error p99 | Predicted % | Bytes | Ungated | Missed limits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blackout-26-88 | 1 | 1728 | 0 | 0 | 0.0002 | 99.6956 | 82 | 173 | 136 | 0.89 | 31.1282 | 1459.8 | 0 | none |
| blackout-26-88 | 2 | 1603 | 0 | 0 | 0.0001 | 100 | 79 | 173 | 136 | 0.83 | 27.5214 | 1469.2 | 0 | none |
| blackout-26-88 | 3 | 1680 | 0 | 0 | 0.0002 | 99.8859 | 78 | 168 | 136 | 0.81 | 28.6625 | 1453.6 | 0 | none |
| blackout-40 | 1 | 1724 | 0 | 0 | 0.0002 | 99.8986 | 81 | 128 | 86 | 0.41 | 30.3935 | 1455.8 | 0 | none |
| blackout-40 | 2 | 1598 | 0 | 0 | 0.0002 | 100 | 80 | 127 | 86 | 0.38 | 26.8979 | 1468 | 0 | none |
| blackout-40 | 3 | 1684 | 0 | 50 | 0.0003 | 99.6577 | 78 | 122 | 86 | 0.37 | 26.3355 | 1449.6 | 0 | none |
| burst-packets | 1 | 1732 | 0 | 0 | 0.0004 |  | 169 | 197 | 152 | 2.17 | 99.99 | 2165.4 | 0 | none |
| burst-packets | 2 | 1593 | 0 | 0 | 0.0005 |  | 170 | 197 | 152 | 2.15 | 99.9971 | 2182.8 | 0 | none |
| burst-packets | 3 | 1672 | 0 | 0 | 0.0004 |  | 168 | 194 | 152 | 2.16 | 99.9997 | 2161.3 | 0 | none |
| burst-time | 1 | 1731 | 0 | 116.666 | 0.0233 |  | 169 | 199 | 152 | 2.18 | 99.9917 | 2259 | 0 | none |
| burst-time | 2 | 1598 | 0 | 83.333 | 0.0212 |  | 171 | 200 | 152 | 2.16 | 99.9995 | 2273.4 | 0 | none |
| burst-time | 3 | 1686 | 0 | 99.999 | 0.024 |  | 168 | 196 | 152 | 2.17 | 99.9997 | 2251.8 | 0 | none |
| reference | 1 | 1726 | 0 | 0 | 0.0002 |  | 76 | 95 | 36 | 0.19 | 0.0853 | 1421 | 0 | none |
| reference | 2 | 1591 | 0 | 0 | 0.0003 |  | 75 | 94 | 36 | 0.19 | 0.0521 | 1432.6 | 0 | none |
| reference | 3 | 1694 | 0 | 0 | 0.0003 |  | 74 | 93 | 36 | 0.19 | 0.0296 | 1419.8 | 0 | none |

Open: a delay step from 3 to 30 ms freezes 33 ms at p99; the recorded drives miss 1.62, 2.40 and 1.68 times their bound
(simulated); H.264 at 1280x720 on the reference link froze a handover in both of its runs. Sessions per edge core fell from
592 to 430 with `inter` and the controller together. With `tile` and the controller, on a noisy host, the ratio was 0.96.
