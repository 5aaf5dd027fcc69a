# Side data that survives a switch

## Problem

Only pixels reached the client, so a game had no sound, haptics or messages that are in step with the picture. The obvious design, an opaque
field in each frame, has four ways to repeat or drop a cue:

1. A frame is lost, or arrives and is never displayed.
2. Twins see one event at different ticks. The source predicts tick T from the state of T − 1 and emits the cue at T + 1, while the twin has
   the state of T and emits it at T. A switch between the two ticks drops it, and with the roles exchanged repeats it.
3. A recovery's renderer starts after the event, and the failed edge's last frames never left.
4. A tick may be rendered twice, and the client displays either version.

## Options

All but the last were rejected on paper, by these cases.

| Design | Fails |
| --- | --- |
| Bytes per frame, delivered with the displayed frame | 1, 2, 3, 4 |
| The same, and the client also delivers those of skipped frames | A lost frame, 2, 3, 4 |
| Cues carry the committed tick of their cause, and the client delivers the interval between two displayed state ticks | Nothing, but only events with a tick in the state can have a cue, and an engine that detects collisions itself has none |
| Ids, repeated until the client reports a later *displayed* tick | 2: the twin forgets its cue of T when the client displays the source's T, which lacks it |
| Ids, repeated until the client has *decoded* a frame of this stream that carried them | 3, unless the renderer derives the cue from the state |

The last needs no new uplink field, since `DecoderFeedback::decoded_tick` exists. Second renderings have their own
reference chain and no retransmission, so they carry no cues, which covers case 4.

Case 3 cannot be solved in the service, since edges hold nothing that outlasts them and the log does not see renderers. So the edge
removes repeated ids, which makes it free for a renderer to emit a cue in every frame for 3 s. The stand-in game does that.

## Cost

The field is tagged and omitted when empty, so a frame without cues has the same bytes. It costs one virtual call on the edge, and one
empty check at each end. A cue of the stand-in takes about 14 bytes in each frame of one round trip.

A frame repeats all unconfirmed cues, so a sustained stream costs its size times the round trip in ticks. Sending each once and repeating it
after a loss would need selective acknowledgements, and would make every cue of a lost frame late by a round trip instead of one tick.
