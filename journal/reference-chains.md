# What a loss costs a chain of references

## Problem

With independent frames, a lost frame costs one refresh. If each frame references its predecessor, the frames in flight are
undecodable too, and a client has only 1 to 3 ticks of slack.

## Design

- Frames name their reference and one of five slots, as in VP8. The encoder never replaces the newest acknowledged long-term
  frame, so no loss needs a keyframe. A ring of recent frames was rejected unbuilt: every frame would write to cold memory. The
  acknowledged references in inter-frame-codec.md do that, and take 1.3 µs more.
- Feedback is four ticks that never decrease. It can ride on every update and needs no retransmission.
- `ReferenceTracker` accepts frames in tick order, and holds back a decodable frame while an earlier one may still be displayed. Otherwise
  a recovery frame would overwrite the reference of the resent frame that it overtook.
- One number, `unacknowledged_tick_count_max`, spans the policies. Beyond it the encoder references an acknowledged frame
  without being asked, so the first frame after a long blackout decodes. At 0 it always does.

## Result

`chain_loss_experiment`: missed refreshes per loss, on a crowd with a turning head. Times are whole ticks. A loss is noticed when
the next frame arrives. The limit is `unacknowledged_tick_count_max`.

| Lost ticks | Round trip | Slack | Resend | `tile` | `inter`, limit 6 | Limit 2 | Limit 0 | `h264`, limit 6 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1 | no | 1 | 2 | 2 | 1 | 2 |
| 1 | 1 | 1 | yes | 1 | 1 | 1 | 1 | 1 |
| 1 | 1 | 2 | yes | 0 | 0 | 0 | 0 | 0 |
| 1 | 2 | 1 | no | 1 | 3 | 3 | 1 | 3 |
| 1 | 2 | 1 | yes | 1 | 2 | 2 | 1 | 2 |
| 1 | 2 | 2 | yes | 1 | 1 | 1 | 1 | 1 |
| 1 | 2 | 3 | yes | 0 | 0 | 0 | 0 | 0 |
| 3 | 1 | 1 | no | 3 | 4 | 3 | 3 | 4 |
| 3 | 1 | 3 | yes | 1 | 1 | 1 | 1 | 1 |
| 3 | 1 | 4 | yes | 0 | 0 | 0 | 0 | 0 |
| 3 | 2 | 1 | no | 3 | 5 | 3 | 3 | 5 |
| 3 | 2 | 1 | yes | 3 | 4 | 3 | 3 | 4 |
| 3 | 2 | 5 | yes | 0 | 0 | 0 | 0 | 0 |
| 12 | 2 | 1 | no | 12 | 12 | 12 | 12 | 14 |
| 12 | 2 | 3 | yes | 11 | 11 | 11 | 11 | 11 |

**With resends and a slack of at least one round trip, a chain missed exactly as many refreshes as `tile`, in every case run.**
Zero needs a slack of the loss plus a round trip, for any codec. With less slack, limit 0 equals `tile`. Without losses it cost no
more bytes at a round trip of one tick (836), and 30% more at two (1,087; `tile` took 2,907).

## In the whole system

Missed refreshes per player, of 40 in the simulator, for one event that nobody has learned:

| Event | One way | `tile` | `inter` | `h264` |
| --- | --- | --- | --- | --- |
| Blackout of 17 ms | 3 ms | 0.18 | 0.08 | 0.05 |
| 40 ms | 3 ms | 1.6 | 1.5 | 2.0 |
| 100 ms | 3 ms | 5.3 | 5.2 | 5.6 |
| 200 ms | 3 ms | 11.3 | 11.2 | 12.1 |
| 100 ms | 12 ms | 3.0 | 3.1 | 3.3 |
| 50% loss for 300 ms | 3 ms | 2.7 | 2.3 | 3.5 |
| The same | 12 ms | 2.7 | 2.0 | 2.9 |

`h264` first missed 7.9 and 5.6 in the last two rows. A loss burst had its small frames paced at three times their rate, which left no
room for parity or resends. The pacing rate now has a floor of one burst per poll.
