# A first frame that would have met the deadline was abandoned

**Found by** an independent model's test of clients.

**Symptom.** With first frames of 1.2 to 1.65 s on every edge, joins and recoveries took 2.8 to 3.3 s.

**Cause.** The client cannot tell a slow first frame from a hung one. It [left one](slow-first-frames.md) after 250 ms, the next after 1 s, and the only edge's at 1.55 s.

**Fix.** It remembers how long the first frame of its last join or recovery took, and waits 250 ms longer than that, unless that would miss the deadline anyway. A join
knows nothing yet. It leaves one first frame, and takes a second slow one for a property of the game.

Keeping the first twin beside the next would need no guess, but the log holds only two instances of a session, and the second is the source, which may return.
A duration that the edge states would make released clients leave at once, since they compare it with other edges' load delays.

**Tests.** `SlowFirstFrameTest.*`.

**Cost.** A join that meets [two hung renderers](two-hung-renderers-delay-a-join.md) now takes 4.6 s. The wait for [one on the only edge](hung-first-frame-blocks-join.md) was fixed later. After a slow join, a hung renderer delays a recovery by that much more.

**Open.** A join beside several edges still spends one needless attempt, so a first frame of over 1.6 s misses the 2 s.
