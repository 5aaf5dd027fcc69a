# A learner's log confirmed a reverted voter

**Found by** the simulator, with seed 13000276 of release 0.5.0.

**Symptom.** A voter returned to a snapshot while the leader was paused. It copied a learner's log and formed a majority with the lagging
third voter. The learner lacked the leader's last commit, so the leader later exited with 2.

**Cause.** The rejoin gate compared the reported commits with the longest intact log of any node. A majority of voters that lacks a commit
has provably forgotten something, and a learner that holds this commit need not hold the next.

**Fix.** Only voters' logs count in that comparison, both for the peers' commits and for the edges' positions.

**Test.** `RevertedVoter.awaits_the_other_holders_of_commits_that_only_a_learner_reports`.

**Cost.** After such a proven revert, play waits for the other holder, as it does without learners.

**Remainder.** A fork now needs a revert of whose commits no edge and no learner has received any, and they must be
[more than barriers](fork-of-barriers.md) (`RollbackKnownIssue.holder_*`). The reverted voter cannot tell that run from a pause. The holder
cannot prove that its commits were never acknowledged, since the reverted voter may have fed them to an edge that has died.
