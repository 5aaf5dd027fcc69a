# Two voters refuted each other's lost time, and commits were replaced

**Found by** a model, with a new simulator seed. One voter returned to a memory snapshot of 493 ms while the leader's machine was suspended
for 640 ms. Five committed entries were replaced, and a learner that held them halted.

**Cause.** The offset between the two clocks changed by less than the tolerance, so the reverted disk counted as intact. With the lagging
third voter it formed an intact majority, and the gate ignored the longer log of the suspended one.

**Fix.** Intact disks suffice only if no peer, except a forked one, has reported a commit beyond them.

**Successive losses.** `RandomFaults` later lost commits in 2 of 500 seeds: one voter lost time and passed the gate, and another was reverted by
as much before it had measured the first one's clock again. A voter now discards a peer's offset when it learns of that peer's new generation, and
measures it at once. That costs one exchange, and such a peer cannot refute a wall clock step that precedes it.

**Remainder.** Two voters that lose as much time at once refute each other, since they cannot tell that from a step of both wall clocks.

**Tests.** `RevertedVoter.copies_the_commits_of_a_holder_that_has_rebooted` and
`.is_not_confirmed_by_a_voter_that_lost_as_much_time_just_before` in `tests/consensus/rollback_test.cpp`.
