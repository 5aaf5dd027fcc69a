# A busy worker sent large frames in one burst

**Symptom.** With lossless frames of 250 kB and 8.5 ms of work each, a burst reached twice a frame's size.

**Causes.** The paced shards of a poll's start waited in the socket's batch until the next frame was rendered, and left with that
frame's first burst. The simulator delayed them alike. The pacer also credited the worker's absence at up to three frames per tick.

**Fix.** The worker flushes paced shards before it renders, and the simulator delays only what follows a rendering. A burst is limited
to what keeps up with one frame per tick, plus half a poll interval's worth. The original test passes again. The limit alone left 1.4
frames.

**A second cause.** With one of ten seeds, a poll came 8.5 ms after the last, just behind a frame of 460 kB among others of 300. The limit kept up with that one frame's size
per tick, so the burst was 1.18 times the mean frame. After a late poll it now follows the second largest frame, or the remainder of the largest. The bursts of seeds 1 to 40
with such frames are at most 0.86 of the mean. A worker that polls once per tick finishes each frame in the same poll as before, with frames that grow fivefold for one tick or for good.

**Tests.** `InterStream.paces_frames_of_several_erasure_blocks_with_any_seed`, with its first seeds and limit, and `ShardPacerTest.a_late_poll_*`.

**Remains.** A first frame of 400 kB leaves within a tick, in bursts of 150 kB. That exceeds the mean of a scene with small frames (`InterStream.known_issue_*`).
