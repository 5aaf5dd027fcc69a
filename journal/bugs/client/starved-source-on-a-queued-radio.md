# A queue on the radio could cause an ungated switch

**Found by** a model that reviewed 0.5.0.

**Symptom.** On a downlink whose queue drops shards, [an attempt](starved-source-behind-jitter.md) at another edge switched at its first frame, although the source was healthy.
In the simulator, 3 of 257 such attempts did.

**Cause.** Such a queue passes a frame of either stream now and then, so one frame does not show that the source is at fault.

**Fix.** A twin replaces a starved source after 4 timely frames, and any timely frame of the source cancels it. With 6, players on a jittery radio left a lossy edge only after
up to 1.8 s. Undoing the attempt would have kept them there.

**Tests.** `TileStream.frames_that_overflow_the_queue_of_the_radio_move_nobody` and `leaves_such_an_edge_after_an_attempt_at_a_silent_neighbor`.

**Cost.** A starved source is left three frames later. The attempts on a queued radio remain, and are cancelled.

**Open.** If the first attempt on a jittery radio fails, the player stays for 30 s (`TileStream.known_issue`). A retry after a silent twin freed 23 of 24 players,
but not one whose neighbor returned during the attempt, which looks like a queue. It was undone, since a queued radio also has silent twins.
