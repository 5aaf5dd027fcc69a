# One congestion controller

## Problem

Four mechanisms estimated a link's capacity, each with its own timers: `RateController` for a downlink, `UplinkController`, and `LinkSpeedMeter` and
`CongestionDetector` for an edge's link. The last needed trials without repairs to tell a policer from lossy radios, 15 constants, and at least
8 affected sessions. Behind any other policer, repairs multiplied the load by 4.5. Repeated inputs had no budget at all.

The edge also relied on the kernel's count of dropped bytes. Behind `tbf rate 100mbit burst 1600 limit 30000`, 300 messages of 40 segments
lost 4,810 of 12,000 datagrams, and `IP_RECVERR` reported none: `tbf` segments a message above its burst, and reports success if any segment fits.

## Policers and radio loss

| Option | Verdict |
| --- | --- |
| Loss above a threshold, as in GCC (10%) and BBR's policer model (20% at a steady rate) | Not built. Radios must keep their parity at up to 45%, and a constant load on a lossy radio has a steady rate too. |
| Trials without repairs, as before | They take 2 s and a majority, and [fades misled them](bugs/client/radio-fade-taken-for-congestion.md). |
| Correlation of delays between sessions (RFC 8382) | Not built. A policer has no delay. |
| **The position of losses within a frame** | Chosen |

Any stationary loss that does not depend on the load, bursts included, takes a frame's first datagram as often as its last. A full queue or an empty
token bucket takes only tails. A CUSUM adds 1 for a lost datagram after a delivered one of its frame, subtracts 3 for one before a delivered one, and
fires at 20. In `CongestionControllerTest`, it finds each of 9 policers within 2 s and 10% of its rate, and fires in none of 24 hours of radio loss: 2 to 80%,
independent or in bursts, with 2 to 20 datagrams per frame. No recorded radio was tried, and one that loses the end of its transmissions over three times as
often as the start would be taken for a policer.

The test covers the silent drops of `tbf` too, since those are exactly the partly dropped messages. The kernel's count remains as a lower bound.

## Design

`CongestionController` takes the delivered bytes and the losses of an interval, and has one law. The estimate is the delivery rate at saturation. It holds for as long
as the limit has lasted, T, and is then divided by 1 - t / T. The caller bounds T by its urgency. Three adapters feed it: `LinkEstimator`, `UplinkBudget` and `EgressBudget`.

The client sees every arrival, and its two streams come from different edges, so the downlink's instance runs there. Per-packet reports to the edge, as in RFC 8888, would
have cost the frame path a list per update, and no edge sees the whole radio. Updates therefore carry only totals, and only while the client sees a loss. A status
carries the uplink's received bytes, in up to 5 bytes.

Four classes stay, since they estimate no limit by probing. `DownlinkMonitor` and `LinkEstimator` measure delays and the spacing of pairs, which gives a radio's rate
without saturating it. `RateController` divides the budget, and `ShardPacer` applies it. `SendQueueLimit` is the socket's backpressure, which acts within a poll where
feedback takes 100 ms. `WitnessQueueMonitor` belongs to failure detection. The queue of a session's own downlink still sets the pairs' estimate directly, as
[before](rate-control.md#narrow-links-traced), so the controller decides there only for policers and shared queues.

## Results

Simulated, each with the seed of its test. Loads are relative to the traffic on a clean link.

| Case | Before | After |
| --- | --- | --- |
| A policer for 6 sessions: load | 4.5 | 1.01 |
| A policer for 16 of 40 sessions | 4.5 | 1.09 |
| A policer at 30% for 12 sessions | Over 1.5 | 0.58 |
| A policer at 90% for 40 sessions: load, and missed refreshes | 0.92 to 1.17, 15 to 28% | 0.69, **29%** |
| A waiting recovery at a lasting limit: floods of the link in 27 s | One per 2 s | 0 |
| A join after a recurring limit on an idle edge | Up to 13 s | Under 3 s |
| A lasting limit of 60% beside a free neighbor: missed, handovers | 0.016 to 0.051%, 27 to 60 | 0.010%, 68 |
| A shared queue of 200 ms for 200 sessions: load meanwhile | 3.5, without the worker's allowance | 1.4 |
| 8 kB of inputs after a recovery at 128 kbit/s | Over 10 s | 1.5 s |
| Inputs in a downlink outage with 5% uplink loss | Up to 8 s | 0.25 s |
| H.264 at 640x360 px on the reference link, once two losses in a frame no longer start pacing: predicted frames, pose age p99 | 3.1%, 69 ms | 0, 36 ms |

The first, second, fourth, fifth and seventh rows take their earlier figures from the entries of those bugs, and were not repeated.

**Real queues: no result.** `benchmarks/overload.py --duration 22` ran on four cores with 18 to 23% stolen time, which overloaded the edge's CPU. The active sessions
missed these percentages of their refreshes, against a goal of 0.05. The runs show neither a gain nor a regression, and must be repeated on quiet cores.

| Experiment | Before | After | After, without samples from stalls |
| --- | --- | --- | --- |
| `shaped-ramp`, `htb` with 50 ms of queue | 6, 9, 34 | 44, 14, 5 | 24, 15 |
| `shallow-ramp`, `tbf` with silent drops | 36 | 42 | |
| `policed-ramp`, `nft limit` at the receiver | 13 | 21 | |

In the first of those runs the capacity fell to 16 sessions. A stall leaves the link idle and then queues a burst, which may have been the cause, so such samples no longer count.

## Open

- On a link of 1.1 times their mean traffic, sessions still miss 1 to 4% of their refreshes, and up to 0.06% beside a free neighbor. Peaks of the frame size exceed such a link,
  but the bound was not computed.
- Gaps of 250 ms on a queue of 6 packets, recoveries at 64 kbit/s and the doubled load at 10% radio loss remain. None is shown to be physical.
- The uplink has no test for policers, since its messages are single datagrams.

## Failures and wrong guesses

- **The end of a fade fired the test.** Each of 30 sessions reported its last run of losses at once, with a tail and no head. The score now rises by at most 20 in 200 ms.
- **Counts of lost datagrams gave rates of 0**, since a client reports a long run only at its end. Updates now carry received bytes.
- **Late reports halved the estimate.** They belong to the load before the cut, so the controller measures once per 200 ms. They also raised it after a
  shaper had gone, so they do not count for 0.5 s after a backlog in the socket.
- **Parity and second renderings returned at each probe**, and the keyframes of the latter were 13 times the load. Clients now discard their loss statistics
  while the edge states a saturation, and second renderings stay off for 90 s.
- **A probe ran ahead of the frame rates** and reached infinity untested, 7 times in 27 s. It now slows while the load is under half of it.
- **The cycle of repeated inputs continued in the middle** after a recovery, and the edge dropped them for 0.7 s. Restarting it gained 2.3 to 1.5 s.
- **Charging resends by their bytes** saved two constants, but a burst then got one large resend instead of two, and tests of 2% and 10% loss froze handovers. Reverted.
- **Pacing small frames on a shallow queue** did not remove its gaps of 250 ms: they came with the third seed instead of the sixth.

## Later runs on idle cores

`benchmarks/overload.py --duration 22` with d0f841d6, one run each, without stolen time. The goal is that 100 residents miss at most 0.05% of their refreshes.

| Experiment | Missed | |
| --- | --- | --- |
| `shaped-ramp` | 0.027% | |
| `shallow-ramp`, a `tbf` with silent drops | **0.89%** | Admission stopped at 205. |
| `policed-ramp`, with nftables | **12%** | 400 were admitted, and the capacity then fell to 68. The longest gap was 1,450 ms. Not traced. |

A rush hour of 2,000 players kept every promise and guard, with 0 of 743 handovers frozen.

## Policers and shallow queues, traced

The bucket of `nft limit` holds 1 s of its rate, so the edge admitted 390 sessions on a link for 235, and then lost a third of its datagrams at once. A trace of each load sample showed:

1. **Repairs multiplied the load** from 17 to 77 MB/s within 300 ms, on a link of 12.5. Resends, parity and second renderings now stop with the first sample that loses half of its bytes and mostly tails.
2. **That load stalled the edge, and samples with a stall were discarded**, which delayed the detection. They now count, with the rate of the rest of their interval.
3. **Nothing enforced the estimate.** A shaper makes the workers wait, so they serve their oldest sessions. Behind a policer they sent everything for 1.1 s more, until frame rates fell.
   `EgressPacer` now supplies that backpressure.
4. **The first estimate was up to 2.5 times the rate**, since clients that had not yet noticed a loss counted as served. The next samples now lower it at once.
5. **Drops hit all sessions alike**, since frames left in the order of their deadlines. The `tbf` overflowed from 60% of its rate on, in the bursts of single polls. After a drop, the oldest sessions now go first.

The residents missed these percentages of their refreshes. `PolicedRamp` is the simulated case, with seeds 1 and 2:

| Build | Bucket of 5 ms | 50 ms | 1 s | `policed-ramp` | `shallow-ramp` |
| --- | --- | --- | --- | --- | --- |
| Before | 8.9, 3.3 | 20, 19 | 15, 24 | 11, 9.0 | 0.93, 1.4 |
| 2, 3, 5, and a first form of 1 | 1.8, 1.6 | 2.9, 1.9 | 2.8, 2.8 | 2.7, 2.4, 2.0 | 0.16, 0.08, 0.20 |
| With 1 and 4 | 4.6, 1.6 | 4.4, 2.2 | 3.8, 2.1 | | |
| Only a loss of a third counts for 0.5 s after a measurement | 1.1, 1.1 | 1.9, 2.1 | 3.8, 1.8 | 1.1 | 0.32, with 1.6 s stolen |

On a quiet machine, the last row's build then missed 1.0, 1.5 and 1.8% in `policed-ramp`, and 0.34, 0.10 and 0.40% in `shallow-ramp`, which is worse than the second row and is not traced.
Release 25d9a97 missed 18% with 233 recoveries, and 0.96%, in one run each on a busy machine, so neither was a regression. The changes of the second row were not measured apart. What remains is about 7 refreshes per resident at each overflow, the time until the feedback arrives, and each probe of a waiting join causes another.

- **The third row's estimate spiraled down** to 55% of the rate. Reports lag a falling load, the more at lowered frame rates, and one tail loss repeats the overflow while the score is at its maximum.
- **Pacing after every overflow froze handovers** on a path with 10% loss in bursts of 5 datagrams: 1.3% of them. The test for tails fires there about once per 10 s, probably because a burst that starts in a frame ends in its resend,
  where no head counts. That was harmless without pacing, which therefore needs a loss of a third. The false estimate itself remains.
- **Oldest first after any shared loss** also reordered frames for lossy radios, and a test at 5% loss then had a pose age p99 of 52 ms.

A client could also hide a policer by overstating its arrivals in many updates. It can now confirm only bytes that were sent to it. A client that leaves a saturated edge now keeps the losses of its twin.

**A lasting limit was forgotten at each probe after the longest hold time**, which equalled the time after which a saturation counted as a new limit. The hold time then restarted at 0.5 s.
Beside a free neighbor that cost about 30 handovers, and 92 instead of 64 in 300 s once other changes had moved that probe into the test's time. A saturation during a probe now always belongs to the same limit, which gives 61.
