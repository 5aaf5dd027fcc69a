# Two hung renderers delayed a join by 4.6 s

**Found by** a tester of [the fix for slow first frames](slow-first-frame-restarted.md), which caused it.

**Symptom.** Beside two edges, the join took 4.6 s instead of 1.6 s.

**Cause.** A join took its second slow first frame for a property of the game, and awaited it for 4 s.

**Fix.** It waits 1.4 s from the status that shows the warm-up. A first frame of 1.5 s and two hung renderers then both meet the 2 s. The third is awaited for 4 s.

**Test.** `SlowFirstFrameTest.a_join_leaves_two_hung_renderers_within_2_s`.

**Cost.** A game whose first frame takes over 1.5 s on every edge spends about 1.5 s more in each join beside several edges. Up to 1.6 s, it met the 2 s before.

**Limits.** The two cases look alike until the deadline is near. A wait of 1.38 s gave up first frames of 1.5 s, 1.45 s made a join with first frames of 3 s exceed 5 s, and 1.525 s was too late for two hung renderers.
Only two twins at once would need no guess.
