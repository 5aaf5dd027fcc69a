# Rate control, queues and delay spikes

## Problem

At 1.5 Mbit/s behind a queue of 256 packets, no frame was displayed for the rest of the run: congestion lowered only
parity, round trips above 500 ms were ignored, and a frame more than 12 ticks late was discarded. 200 ms more delay for
1 s caused ungated recoveries, a further freeze after the link was normal, and another 2 to 4 s later. All figures here
are simulated.

## Design

- **A queue is measured one way.** Each shard carries the edge's send time in 2 bytes. Round trips were rejected: they
  need a complete frame, which a full queue rarely delivers, and they mix in the uplink.
- **A longer path is not a queue.** Both raise the delay, but only a busy link spaces the shards of one frame. Without
  that check the spike tests fail. Where frames are single datagrams, a delay that stays constant for 360 ms becomes
  the path's.
- **The budget** is 90% of the capacity, and down to 40% while a queue drains or has overflowed. The capacity is the
  queue's delivery rate, or a lower confidence bound from the shards' spacing. Unmeasured, it doubles in 0.6 s and then
  ever faster. Parity, resends and twins get what the frames leave; then the bitrate falls, and last the frame rate.
- **Late frames are displayed**, whatever their age, unless the application was suspended.
- **The edge bounds its deadlines by the tick clock**, and renders for 12 ticks after an update's arrival, not after its
  tick. The client's lead stops at what can be predicted.
- **Clock readings count only at the least round trip of 15 to 30 s.** Half of a longer one may be all uplink.
- **The failure timeout grows** by the queue's delay, and after a recent silence above 100 ms. Staleness is judged at
  the time of sending.

## What each step gained

Six players. A spike is one way, in both directions.

| Change | Before | After |
| --- | --- | --- |
| Budget and late frames: refreshes with a frame at 1.5 Mbit/s, `tile` | None | 99.7% |
| Deadlines by the tick clock, with no silence counted while frames are ahead: longest freeze in a 1 s spike | 1,767 ms, 110 recovery attempts | 1,000 ms, none |
| The same, with fewer updates: frames per second on a 30 kbit/s uplink | 5 | 55 |
| No skipping of ticks with time to spare: refreshes missed after a 200 ms spike | 5 | 0 |
| Resends paced by their transmission time: longest freeze in a 200 ms spike at 4 Mbit/s | 433 ms | 200 ms |
| No resends while the delay exceeds the slack: bytes sent in such a spike at 8 Mbit/s | 11.8 Mbit/s | 4.1 Mbit/s |
| A silent bottleneck counts as slow: ratio to the bound on the LTE drive | 2.86 | 1.93 |
| A queue needs three shards: the same on the LTE drive, and on the 5G arterial drive | 1.93, 4.30 | 1.78, 1.58 |

## Failures and wrong guesses

- Lowering the frame rate as soon as frames exceeded the budget froze handovers on links with room for two streams,
  since `inter` frames vary from 300 to 3,000 bytes. Now lead hides up to 80 ms of queue first.
- A stream sent a keyframe per tick until its first feedback: three of 3.2 KB at each handover. It now sends one.
- Without parity there are no pairs, and the estimate from their spacing vanished, which admitted a twin. It now ages
  like any measurement.
- The freeze after a spike was first blamed on the edge's ring of 16 requests. Doubling it changed nothing; the first
  updates on the short path still carried the long path's budget.
- Following the latest frames' size instead of the mean gained nothing on shallow queues, and lengthened gaps on deep ones.
- On the LTE drive, probing in 0.3 to 1 s, draining in 0.4 to 1.5 s and three strengths of the silence rule all gave 1.69
  to 1.78.

## Recorded drives

`benchmarks/recorded_drives.py`, ten players, `inter`. The aim of 1.25 times the bound is **missed**.

| Trace | Missed refreshes | Bound | Ratio | Bound with stale poses | Recovery attempts |
| --- | --- | --- | --- | --- | --- |
| CICV5G arterial, 72 s | 234 | 147 | 1.59 | 30 | 0 |
| CICV5G urban, 244 s | 226 | 90 | 2.51 | 10 | 0 |
| Mahimahi LTE driving, 120 s | 8,616 | 5,052 | 1.71 | 5,052 | 0 |

The 5G drives have two or three spikes of 130 to 160 ms one way, 20 to 120 s apart. The longest freeze, 150 ms, is the
spike itself. The oracle holds the whole budget throughout, whereas the playout controller spends none on gaps that it
cannot bridge. On the LTE drive the oracle knows each outage beforehand, and its frames stay at 850 bytes, whereas real
ones grow when they are sparse.

## Limits

- What was sent before a queue is detected must still pass it. After a fall to 150 kbit/s that took up to 6 s, in which
  frames were displayed late. So it did at 300 kbit/s for a player in a handover, since a released stream's datagrams
  are not counted.
- A queue of 4 to 6 packets at 240 to 300 kbit/s overflows when the head turns, and `inter` then freezes for about 250 ms, and
  for up to 600 ms when the bandwidth falls.
- A spike on the path to one site only looks like that site's death, and causes a recovery.
- A link without room for two streams postpones handovers, also those of a draining site.

## One estimate and one budget

With H.264, the handover itself overloaded a link of a few Mbit/s: two signatures of 1,304 bytes per tick were missing
from the budget, a frame's shards left at once, and the codec left nothing for parity or resends. `LinkEstimator` now
publishes one estimate, and `RateController` divides the capacity: 65% of the usable bytes for images, up to 18% for
signatures, and half for each stream from before the twin starts. This replaces the lower confidence bound above.

- **Pairs by packet number.** Taking only shards that arrived one after the other favours small spacings. Every pair of
  adjacent packets now counts, with its sign, so a burst's total is exact under reordering.
- **An empty shard makes the pair** where a frame is one datagram. Without parity, a delay spike had looked like a queue
  and cut the frame rate to 9. Counting rises of the delay repaired that, but would take another flow's queue for its own. Pairs stop
  once a queue is known, since they overflowed one of six packets.
- **The edge paces**, and stamps each shard when it leaves. Its wait had counted as a longer path.
- **A resend has only the missing shards.**

Frozen of about 25 handovers, and missed refreshes, at 640x360 px behind a queue of 8 packets. Each row has several changes.

| Step | 1.5 Mbit/s | 2.5 | 5 | 8 |
| --- | --- | --- | --- | --- |
| Budget, pacing, signatures in runs of 7 frames | 1 completed, 3.7% | 0, 0.42% | 2, 0.07% | 3, 0.08% |
| Resends without waiting for an idle link; bursts of 2 at 90% | 2 completed, 1.9% | 3, 0.13% | 0, 0 | 0, 0 |
| Signatures on evenly spread frames; round trips without the pacer's wait | 12 completed, 0 | 0, 0 | | |
| The blend's block offsets up to 10 levels, not 6 | 24 completed, 0 | | | |

The last row had a flicker of 1.37, so it was dropped, and 640x360 px **misses** the completion guard at 1.5 Mbit/s.

At 384x216 px, all twelve links of `benchmarks/video_links.py` completed all of 209 to 212 handovers, none frozen, with a tap p99 of
142 to 162 ms. Then a pair without signatures could still precede the switch; with that forbidden, 1.5 Mbit/s completed 25 of 25.
On real processes, on four cores of a busy machine, 2.5 Mbit/s froze 6 of 213, for a p99 of **33 ms**. The load generator
lagged by 8 ms at p99.

At 640x360 px, one run of 25 handovers on 8 Mbit/s had a flicker p99 of 1.23. At 1280x720 px on the reference link, none of 209
simulated handovers froze, with a tap p99 of 144 ms: the rendering time makes the path long.

| Case | Before | After |
| --- | --- | --- |
| 3 Mbit/s on 20 Mbit/s with a queue of 8: missed refreshes | 14 to 33% | 0 |
| 400 kbit/s on 1.5 Mbit/s | Freezes of up to 1,367 ms | No missed refresh |
| A scene cut after a still picture, now encoded again as a keyframe | 195 ms of the bitrate | 85 ms |

The recorded drives were not repeated. The restructuring added about 190 lines, and `src/client` still has about 220 constants.

## Narrow links, traced

At the default frame size, 1.5 Mbit/s froze 4 of 226 simulated handovers. Each row is a cause that a trace of every shard showed.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| Parity, sized by earlier frames, filled the pacer when frames grew | The edge sends only what fits into a tick | 4 of 226 frozen | 0 |
| Frames of one datagram form no pairs, so the capacity expired, and a resend of 9 shards overflowed the queue | Only new pairs displace old ones, and that resend has 5 shards | 0.034% missed at 5 Mbit/s | 0.0007% |
| 20 Mbit/s stayed within the jitter, and two unpaced streams overflowed 8 packets | 256 pairs on a wide link | 2 of 228 frozen | 0 |
| Requests crossed frames that had just left the pacer, and their resends delayed the next frames | A frame counts as sent after its transmission | 9 of 226 frozen | 0 |
| Queued frames were resent on the LTE drive | After a queue, only a later frame proves a loss | 8,019 missed | 7,586 |

The smaller resend first applied until the client had seen a burst. With 1% loss in bursts of 3, that froze 7 of 2,393 handovers, mostly
at a session's first burst. Now the edge sends the large one if the frame had parity: 4 of 2,391. 50 Mbit/s behind 8 packets is still not
detected, and froze 1 of 227.

The estimator lost 15 of its 43 constants, but only 15 lines. A queue's delivery rate replaces the pairs' totals, so probing is their ordinary
decay. `OneWayDelay` serves both directions. One backlog replaces three overload timers, and the drain has no floor. That alone
left the LTE drive as it was, at 8,840 missed against 8,670. Twelve variants of the drain, the silence rule and the share for parity gave 7,260
to 8,060. The drives now miss 1.22, 1.30 and 1.49 times their bounds.

`queue_of_any_depth_drains_and_the_frame_rate_returns` holds at its own seed, but `inter` exceeds one of its limits in 6 of 30 others:
a turn of the head triples the frames while the feedback is 130 ms old.

## Bytes per frame

300 players on the reference link, on real processes, took 1,065 bytes:

| Part | Bytes |
| --- | --- |
| Image | 524 |
| Header and status | 80 |
| Shard header and encryption | 51 |
| Parity on a clean link | 283 |
| Parity near a handover | 114 |
| Resends | 10 |
| Twins | 3 |

Half of the frames were sent twice, because a round trip above 8.4 ms left a resend less than 8 ms of margin. In the simulator, with
3.5 ms one way and 868,000 frames:

| Variant | Bytes | Missed refreshes |
| --- | --- | --- |
| Unchanged | 900 | 16 |
| 1.5 ms less margin | 817 | 22 |
| The request up to 2 ms earlier | 816 | 18 |
| The same, and the edge assumes 1 ms of jitter instead of 3 | 823 | 6 |

Real processes then took 821 bytes and missed 15 refreshes for the radio, against 1,023 with 17 and 1,065 with 25. A run that assumed 2 ms
missed 39. With 2 and 3 ms of jitter, the change raised the simulated misses from 113 to 186 and from 423 to 864. The margin is
now at least twice the measured jitter: 38 and 24, at 1,293 and 1,689 bytes. Packing the status flags would save about 10 bytes, and was not
built. Neither was splitting a frame into two shards with one of parity, which adds a datagram.
