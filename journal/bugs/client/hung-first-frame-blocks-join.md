# A hung first frame blocked a join on the only edge for 10 s

**Found by** a tester of [the fix for slow first frames](slow-first-frame-restarted.md), which caused it.

**Symptom.** The join took 10.3 s instead of 1.6 s, beside 47 ready renderers.

**Cause.** Only a client that had measured a first frame asked the same edge again, so that a join could await one of 1.5 s.

**Fix.** A join asks the same edge again, once, after 1.6 s of warm-up. A first frame of 1.5 s and a hung one then both meet the 2 s.

**Test.** `SlowFirstFrameTest.a_join_replaces_a_hung_renderer_of_the_only_edge_within_2_s`.

**Cost.** On the only edge, a game whose first frame takes over 1.6 s spends one needless attempt of that length in each join.

**Open.** A second hung renderer of the only edge is awaited until its attempt times out. A recovery after a fast join cannot tell neighbors that are all slow from hung ones,
and takes 2.8 s with first frames of 1.2 s.
