# Two hung renderers delay a join by 4.6 s

**Found by** a tester of [the fix for slow first frames](slow-first-frame-restarted.md), which caused it.

**Symptom.** Beside two edges, the join took 4.6 s instead of 1.6 s.

**Cause.** A join took its second slow first frame for a property of the game, and awaited it for 4 s.

**Not fixed.** A wait of 1.4 s met the 2 s, and was undone. A tester showed that every join of a game with first frames of 1.6 s or more then took 1.6 s longer,
and a third renderer, although nothing hung.

**Tests.** `SlowFirstFrameTest.known_issue_a_join_leaves_two_hung_renderers_within_2_s`, and `a_join_with_first_frames_of_3_s_gives_up_only_one_edge` for that cost.

**Limits.** The two cases look alike until the deadline is near. A wait of 1.38 s gave up first frames of 1.5 s, 1.45 s made a join with first frames of 3 s exceed 5 s, and 1.525 s was too late for two hung renderers.
Only two twins at once would need no guess.
