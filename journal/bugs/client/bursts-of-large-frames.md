# A busy worker sent large frames in one burst

**Symptom.** With lossless frames of 250 kB and 8.5 ms of work each, a burst reached twice a frame's size.

**Causes.** The paced shards of a poll's start waited in the socket's batch until the next frame was rendered, and left with that
frame's first burst. The simulator delayed them alike. The pacer also credited the worker's absence at up to three frames per tick.

**Fix.** The worker flushes paced shards before it renders, and the simulator delays only what follows a rendering. A burst is limited
to what keeps up with one frame per tick, plus half a poll interval's worth. The original test passes again. The limit alone left 1.4
frames.

**Remains.** With one of ten seeds, frames grow from 60 to 350 kB, and a burst of 274 kB is 1.1 times their mean.
