# Two voters refuted each other's lost time, and commits were replaced

**Found by** a model, with a new simulator seed. One voter returned to a memory snapshot of 493 ms while the leader's machine was suspended
for 640 ms. Five committed entries were replaced, and a learner that held them halted.

**Cause.** The offset between the two clocks changed by less than the tolerance, so the reverted disk counted as intact. With the lagging
third voter it formed an intact majority, and the gate ignored the longer log of the suspended one.

**Fix.** Intact disks suffice only if no peer, except a forked one, has reported a commit beyond them.

**Remainder.** If the voter that lost as much time is not a holder of those commits, and the holders are unreachable, nothing reveals the revert.

**Test.** `RevertedVoter.copies_the_commits_of_a_holder_that_has_rebooted` in `tests/consensus/rollback_test.cpp`.
