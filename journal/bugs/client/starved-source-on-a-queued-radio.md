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

**Noisy estimates of the link.** A further attempt needs a wide link in two consecutive rounds of probes, but with 40 ms of jitter most estimates were narrow. One player stayed for over 7 s,
which `leaves_such_an_edge_within_7_s_after_a_failed_attempt` showed. A wide estimate now lasts for the next round. Over 12 seeds, 15 of 144 players still need over 2 s, so the expected failure searches those seeds.
On a queued radio, 3 of 36 seeds repeat an attempt, against 2.

**Repeated attempts.** `InterStream.tries_at_most_one_recovery_per_player_while_its_frames_overflow_the_queue_of_the_radio` held only by
its seed: 4 of 14 seeds failed in 0.5.2, and a change of the encoding made the tested one fail. A probed server whose replies had all been
queued by a similar time looked free of a queue, at round trips of up to 170 ms on a path of about 15 ms. After one attempt, a reply
now also counts as queued if it exceeds the source's least round trip while the source shows a queue. 1 of 28 seeds still repeats attempts,
which are cancelled. The cost is that a player whose first attempt has failed does not leave a starved and queued source for a server
45 ms further away within 30 s.
