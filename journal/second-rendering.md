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
