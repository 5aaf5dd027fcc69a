# `member add` gave up at a leader that had just paused

**Found by** an independent model's test of the operator's tools.

**Symptom.** After the voters had paused for 0.6 s, `member add` exited with "node N is not the leader", long before its timeout.

**Cause.** A leader refuses commands until it has ruled out a return to a memory snapshot. The command took a second refusal in one term for final.
Since it asks only the leader, that comes 50 ms after the first.

**Fix.** The status has `consensus.is_suspended`, and a repeated command waits while that is set.

**Test.** `operations.test_member_add_outlasts_a_pause_of_the_voters`.
