# Second renderings

## Problem

The playout controller bridges gaps by requesting frames up to 136 ms ahead, with a pose that is as old. Off the reference link the
pose age was 69 ms at the median and 136 ms around each handover, so moving to a closer edge made it worse.

## Options

The first three rows are from a design study on real processes, with 300 players and one run each. They were not repeated.

| Option | Result |
| --- | --- |
| Fallback frames: a stream of future ticks, rendered 270 ms ahead from the newest state, at half size | No freeze under any condition, and a pose age of 35 ms. But `state_tick` decreases when one is displayed. 7.6% of its luma samples are over 16 levels off, against 3.6% for a reprojected frame that is 12 ticks old. Pose age p99 is 269 to 285 ms once over 1% are displayed. Rejected. |
| A short delay with hints from the position or the modem (modelled) | Position noise of 5 m needs 1.9 s of warning on a tram and 14 s on foot. A modem's hint needs 40 ms of notice. Every missed hint freezes. |
| **Render each tick again, with the same state** | With 40 ms blackouts, pose age p99 in handover windows fell from 135 to 35 ms, for 30% more CPU and 26% more bytes. Every promise held. |
| The second rendering as a non-reference frame that predicts from the first | Needs no further decoder, but OpenH264 and an application's codec cannot do it. Not built. |
| Both renderings in one reference chain | One decoder, but a lost second rendering would block the first ones that protect against loss. Not built. |

## Design

- **The same state.** A newer state would let the next tick's first rendering go backwards.
- **A flag in the scene, not a new function.** Inline, pooled and asynchronous renderers, engine processes and every decorator
  already pass scenes on. The game opts in, since released renderers may rely on rising ticks.
- **A chain and a decoder per stream**, so a handover has four. An application's decoder was promised at most two, so it opts in.
  Giving only the displayed stream a second chain would save one, but the first frames after each switch would be stale: about 2%
  of a window, which is beyond its p99.
- **The gate compares what is displayed.** That is both second renderings, or both first ones if either second one is missing.
- **No parity and no retransmission.** The first rendering is the redundancy. A frame references its predecessor only while that
  can still be acknowledged in time, so one loss costs one or two stale frames.
- **Spare capacity.** Second renderings count as frames in the load samples, so the cost per frame and the capacity in sessions do not
  change. Token buckets keep the worker, the cores, the device and the link under 75% while they run. The status tells clients to stop asking, since a request
  alone costs the edge about 4 µs.

## What failed

- With the second renderings' time in the samples but not their count, 9 sessions of 1 ms per frame filled a worker that has room
  for 13, and two joins were refused for good.
- A pooled renderer dropped a request whenever two buffers were in use, which left 136 ms at p99 in windows. The request now waits
  for up to a tick.
- A margin of half a tick before a second rendering is worthwhile left leads of 50 to 56 ms without one, and their pose age is 69 ms.
  The threshold is now whole ticks.
- After the lead fell, the edge kept its earlier deadlines for 250 ms and rendered 15 frames with an older pose, 0.7% of all. Second
  requests now outlast the early ones.
- Second renderings on top of the usual parity took up to 3,780 bytes per frame in a dense ride with loss bursts, above the guard of
  3,500. They now count as one more repair when parity is sized.
- On a link that stalls for two thirds of the time, most arrived too late and only added bytes. The client now pauses for 1 to 16 s once
  fewer than half of 30 are displayed.

## The backoff

On starved hosts, second renderings [added half of the frames](remote-city.md), so each client paused them for 0.25 to 16 s after any late edge or late frame. With 40 ms blackouts, the
pose age in handover windows then rose from 36 to 136 ms at p99. The blackouts did not trigger the pause, since they drop datagrams and delay none. The host's stalls did: each one of over 10 ms paused all
players of its worker, and a second within 10 s quadrupled the pause. In the simulator, a stall of 20 ms every 2.2 s left 8% of the second renderings, and now leaves over 85%.

The worker now decides, since only it can tell one radio from a shared path. Updates carry the downlink's longest excess delay, and the delay that half of the sessions report
at once counts like a wait of the worker's own frames. Delays fill a bucket that leaks 1% of the time, without its largest entry.

| Variant | Result on real processes, with 2,000 players |
| --- | --- |
| The bucket alone, so a burst of stalls pauses for up to 100 times their sum | 36 ms in two runs with about 1 s of wait for the host's CPUs. 136 ms in one with 12.5 s, and also on the long path beside it. |
| The pause lasts at most twice as long as the delays have | 136 ms in three runs with under 1 s of wait, and in one of three on the long path. The latter is not traced. |

**Taking the backoff for the only cause was a wrong guess.** With the seed of the first of those runs and 150 players, the simulator gives 136 ms too, before and after this change, and the clients skip no request.
The old poses are those of the blackout itself: about three frames, in which no second rendering can arrive, in a window of about 120. Under half of the windows contain their blackout, which made 77 of 6,692 frames, or 1.15%.
The p99 therefore lies on the boundary, and the seed decides between 36 and 136 ms. Only a switch further from the blackout, or a shorter playout delay, could change that.

A host that loses over 1% of its time to other tenants still pauses them, although they are not the cause. The edge cannot tell those stalls from a saturation.

## The steady delay

- A long path had a fixed 48 ms of playout delay, which made its pose age 69 ms and every frame predicted. It now keeps the delay that
  a pose age of three ticks allows, and gets more only from measured gaps or loss. In the simulator, with 7 ms one way, predicted
  frames fell from 100% to 13% and bytes from 1,366 to 847. Keeping the 48 ms would have needed a second rendering of every tick.
- The edge's time for a frame was part of the round trip, and with the decode time it made every H.264 path long. The status now has
  the time at which the frame leaves, and states the work separately. Tap latency p99 fell from 149 to 103 ms.
- Slow decoders had relied on counting as a long path. A decode time above a third of a tick now asks for the whole budget itself.
- Giving random loss bursts the whole budget everywhere, instead of 75%, broke the tap guard in three tests. The share stayed.
- Without the fixed delay, a long path with 10% loss had no time for retransmissions, so loss there adds one round trip.

## Results

With 40 ms blackouts, one run of 895e4b9 on real processes took 49 µs per frame. The previous build had a
pose age of 136 ms at p99 and 40.0 µs per frame, so the second renderings cost 23%. Runs on a host with 48% stolen CPU time missed
half of all refreshes, with under 1% of second renderings, and show nothing else.

Simulated, with 200 players, 60 s and about 120 handovers:

| Condition | Freeze p99.9 | Missed | Pose age p50 / p99 / in windows | Tap p99 | Bytes |
| --- | --- | --- | --- | --- | --- |
| 7 ms one way | 0 | 0.0009% | 52 / 52 / 52 | 147 | 847 |
| 40 ms blackouts | 0 | 0.0009% | 36 / 36 / 36 | 147 | 892 |
| 12 ms one way, 2% loss in bursts of 20 ms | 0 | 0.022% | 52 / 152 / 169 | 196 | 1,861 |
| The same in bursts of 4 datagrams | 0 | 0.006% | 52 / 152 / 169 | 195 | 1,828 |

**Open.** On real processes the loss bursts froze 33 ms at p99, where the earlier runs below had 0. The load generator, which now decodes
twice the frames, was late, and first renderings have less parity. The two causes were not separated.

## The radio conditions before

Rush hours of 2,000 players on real processes, each on 16 AMD EPYC cores with about 1,700 handovers. Cells give the
worst of three seeds, in milliseconds:

```sh
benchmarks/radio_conditions.py build/release/bin/twinrender result
```

| Condition | Freeze p99 / p99.9 | Missed refreshes | Tap latency p99 | View error p99 | Bytes per frame |
| --- | --- | --- | --- | --- | --- |
| Reference link | 0 / 0 | 0.0028% | 95 | 0.2° | 937 |
| 40 ms blackout at each boundary | 0 / 0 | 0.0019% | 147 | 0.7° | 946 |
| The same on longer paths | 0 / 0 | 0.0003% | 149 | 0.8° | 911 |
| Blackouts of 26 to 88 ms | 0 / 33 | 0.0018% | 180 | 1.0° | 947 |
| 12 ms one way, 2% loss in bursts of 4 | 0 / 0 | 0.0036% | 197 | 2.7° | 1,981 |
| The same in bursts of 20 ms | 0 / 150 | 0.024% | 197 | 2.7° | 2,120 |
| Backhauls of 2 to 28 ms | 0 / 0 | 0.0022% | 125 | 0.2° | 957 |
| An 80 ms stall every second | 0 / 0 | 0.0058% | 195 | 1.8° | 915 |
| Edges pause 40 ms every 2 s | 0 / 0 | 0.0017% | 148 | 1.0° | 908 |

At least 99.3% of the blackouts cost no refresh. The machine lost at most 1% of its CPU time. Earlier runs
[missed guards at 4 to 5%](input-deadlines.md#real-processes), and
[the freeze limit at 10 to 27%](stable-playout.md#the-radio-conditions-under-stolen-time).
