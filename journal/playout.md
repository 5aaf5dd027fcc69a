# The playout controller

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
