# A join that had waited for its only edge awaited a hung renderer for 10 s

**Found by** an independent tester (a model), on real processes.

**Symptom.** After a restart of the only edge, one hung first frame delayed the join by 10.3 s, beside seven ready renderers.

**Cause.** A search [asks the same edge again](hung-first-frame-blocks-join.md) once. It took any attempt that started after 1.5 s for that repeat.

**Fix.** Such an attempt is the repeat only if the search has left a first frame.

**Test.** `SlowFirstFrameTest.a_join_that_has_waited_for_the_only_edge_replaces_its_hung_renderer`.

**Cost.** A game with slow first frames spends one needless attempt in such a search too.
