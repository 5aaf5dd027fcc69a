# The awaited holder of lost commits refused its own log

**Found by** an independent tester (a model), in [the fix for young snapshots](young-memory-snapshots.md).

**Symptom.** A reverted voter and a lagging one rightly elected no leader, since an edge reported later commits. Their holder resumed from a
3 s pause and exited with 2. Play stayed stopped, and the advised empty directory lost acknowledged inputs.

**Cause.** The holder's rejoin gate took an intact majority without its last commit as proof of a restored cold copy.

**Fix.** That refusal also needs one of those voters to lead, or to have an entry of a later term than the commit. Otherwise the holder passes
the gate and can be elected. Contradicting commits remain the fork detector's case.

That exemption also admitted a directory from before a restore, if it started before the restored voters' first election. A generation above a voter's
last index shows that it passed the gate on an unconfirmed disk with exactly this log, which a reverted voter has not. A majority of those now suffices
again: `ColdCopy.majority_that_has_elected_no_leader_refuses_a_directory_from_before_the_restore`.

Rejected, by reasoning: the reverted voter could deny its intact disk while it lacks a reported commit. A voter that merely lags would do the
same, and two restarted voters beside a dead one could then form no majority.

**Test.** `RevertedVoter.recovers_reported_commits_from_a_holder_that_takes_the_gate`.

**Status.** The waiting voters named no awaited voter, since only the gate supplied them. A leaderless voter whose `ResumptionCheck` lacks a
reported commit now names the silent voters: `RevertedVoter.recovers_reported_commits_from_a_holder_that_takes_the_gate`.
