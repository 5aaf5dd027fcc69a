# Stable playout

## Problem

After 2 s of CPU theft, an edge of 7415513 at 75% load missed 4.6% of its refreshes for good, with a tap p50 of 149 to 165 ms
against 70, and 1,880 bytes per frame against 1,320. Its queue was learned as a radio gap, the added lead made 480 to 530 of
560 frames due at once, 36% of the frames were resent on a link without loss, and late updates selected older references.

A prototype measured these remedies, which I did not repeat singly:

| Variant | Missed %, 3 to 19 s after the theft | Tap p50 |
| --- | --- | --- |
| Unchanged | 4.8, 6.2 | 138, 130 |
| No gap learning | 0.5, 0 | 71, 70 |
| No resends | 0.3, 0 | 85, 88 |
| A resend budget of 10% per worker | 5.2 | 89 |
| A resend only after a later frame | 0 | 74 |
| A lateness flag | 0.8, 0, 0 | 72 |

In a city on 211 machines, the cap on pose age also left only 17 ms of slack. 20 ms more took the frozen handovers from
10.2% to 2.8%.

## Design

- **The edge reports how long each frame waited** for its worker, and sets a flag for 250 ms after a wait of 10 ms. A late
  period counts as one pause, so an overload earns no lead.
- **The edge rejects a resend request that crossed its frame.** It maps the request's send time to its own clock, and ignores
  requests for a round trip after a delayed message. That covers a late edge, path and client alike. Comparing arrival
  times let jitter through, and about 2.5% of the frames were overdue on a link without loss.
- **Only the state lag is rounded to ticks,** so frames become due at their displays' phases. Near a handover the lead
  takes the rounding too.
- **No parity where a resend fits:** about 800 bytes per frame in the simulator, where real processes had 1,420.
- **A long path gets 20 ms more slack, and 60 ms near a handover.** Distance is allowed for, since any added lead breaks the
  reference guard on pose age.
- **Slack stays within a measured input latency,** unless typical radio gaps need more.
  [Input deadlines](input-deadlines.md) have replaced this rule and the 60 ms.

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Slack for every learned gap | City: freeze p99 0, but tap p99 189 ms | The latency limits |
| Lifting them for four long gaps in a minute | Tap p99 136 ms on 32 machines, but 172 to 212 ms on 185 noisier ones | The median decides, and an edge's pause never does |
| Loss protection for 12 s after a burst, also at a late edge | 12 to 14% missed at 87% load, in a CPU model that overpriced parity | None for past losses |
| None at all at a late edge | 5% loss with 15 ms stalls missed 0.89% | Until 2 s after the last loss: 0.005% |
| An unrounded lead with the old margin | 80 ms stalls missed 0.059% | 3 ms more, and a third gap confirms the longest: 0.029% |
| Waiting 16 ms before a resend on a long path | A lost request became a gap, which kept the slack | The wait raises the threshold |
| Adding the last shard's delay to that wait | Jitter took the only chance of a resend | Only a delay that persists |
| Advancing the renderer through a stalled source's omitted ticks | 2 cancellations in 50 attempts with and without | Dropped |

## Results

[Radio links](../docs/radio-links.md#figures) has the simulated conditions. In one earlier run with 300 players the city learned its
blackouts 2 s after the warm-up, which bridged 92% of them and gave a freeze p99 of 33 ms. Another had 33 ms with bursts of 20 ms.

The simulator charges an edge per received datagram, per send and per byte. With the controllers of 7415513, five of the six
triggers in `tests/radios/stability_test.cpp` leave 16 to 20% of the refreshes missed, from a load of 86%. Now all six recover.

`benchmarks/stability.py --players 500` ran each trigger three times on four cores of a busy machine. Admission held the edge at 56 to
74% of its core, not 80%. **10 of the 18 runs met every limit,** one of them from a degraded baseline. Bytes always returned.

| Trigger | Missed % afterwards | Missed limits |
| --- | --- | --- |
| CPU theft | 0.010, 0.011, 0.006 | CPU twice, by 12 and 14% |
| Burst loss | 0.005, 0, 0 | Tap p50 twice: 99 and 106 ms against 70. Probably the site had learned the event. |
| Join herd | 0.011, 0.008, 0.005 | CPU twice, by 18 and 22% |
| Edge pause | **1.2**, 0.007, 0.005 | Also CPU in that run |
| Killed neighbour | 0.015, 0.009, **0.5** | Also CPU in that run |
| Stalled clients | 0.012, 0.008, 0.003 | |

The CPU baselines scatter by as much as those misses. The cause of the two runs with missed refreshes is unknown.

At twice the capacity, the simulated edge keeps 95% of its frames with admission. **Without admission it keeps 87%**, at 1,332 bytes per frame
against 865. Before its frame rate limiter applied there, it kept 38%. [Later runs](overload-priority.md#results) repeat both.

A step from 3 to 30 ms one way adds 54 ms to a round trip with 25 ms of slack, and freezes for 33 ms. Bridging it needs a lead
of 62 ms, which exceeds the guard on pose age.

## The radio conditions under stolen time

2,000 players on real processes, seed 7, on 83071a2. The first six ran two at a time. Later runs, one at a time, had a p99
of 0 in all eight conditions.

| Condition | Stolen | Handovers, of about 1,550 due | Freeze p99 | Missed |
| --- | --- | --- | --- | --- |
| 40 ms blackouts | 20% | 829 | 50 ms | 1.5% |
| Bursts of 20 ms | 20% | 1,243 | 133 ms | 1.1% |
| Bursts of 4 | 25% | 1,509 | 100 ms | 1.2% |
| Backhauls | 25% | 613 | 17 ms | 0.7% |
| An 80 ms stall | 27% | 37 | 83 ms | 5.0% |
| Pausing edges | 27% | 0 | | 4.5% |
| Pausing edges | 10% | 1,932 | 17 ms | 0.13% |

Handovers stop because every server is slow. A slow destination counts as 800 m farther away, but a source counts so only once
it evacuates. The stream's status should tell the client that its source is slow too; that is not built.

### In the simulator

Simulated rush hours with about 250 handovers each, in milliseconds:

```sh
benchmarks/radio_conditions.py build/release/bin/twinrender result --simulate --players 300 --seeds 1
```

| Condition | Freeze p99 / p99.9 | Missed refreshes | Tap latency p99 | View error p99 | Bytes per frame |
| --- | --- | --- | --- | --- | --- |
| Reference link | 0 / 0 | 0.0007% | 91 | 0.2° | 792 |
| 40 ms blackout at each boundary | 0 / 0 | 0.0004% | 133 | 0.4° | 836 |
| The same on longer paths | 0 / 17 | 0.003% | 144 | 0.6° | 817 |
| Blackouts of 26 to 88 ms | 0 / 0 | 0.0007% | 168 | 0.7° | 830 |
| 12 ms one way, 2% loss in bursts of 4 | 0 / 0 | 0.004% | 191 | 2.2° | 1,730 |
| The same in bursts of 20 ms | 0 / 17 | 0.025% | 194 | 2.2° | 1,862 |
| Backhauls of 2 to 28 ms | 0 / 0 | 0.0005% | 125 | 0.2° | 799 |
| An 80 ms stall every second | 0 / 0 | 0.029% | 194 | 1.3° | 782 |
| Edges pause 40 ms every 2 s | 0 / 0 | 0.005% | 133 | 0.7° | 772 |
