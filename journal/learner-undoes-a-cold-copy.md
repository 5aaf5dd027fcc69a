# A later learner's directory undoes the restore of a cold copy

**Found by** an independent tester (a model).

**Symptom.** A learner was added after a cold copy, and kept its directory when the copy was put back. If it started first, all voters copied its log:
the world was that from before the restore, and no node had a condition. In one run with the voters started first, one voter copied that log and then
exited with 2. No acknowledged input was lost.

**Cause**, from reading the code. No restored disk is intact, so `RejoinGate::get_best_reply` takes the latest log, even that of a node that the voters'
own logs do not list.

**Not fixed,** and no fix was attempted. The gate could refuse a non-member's later commits if most voters run on copied directories, but must not then
discard commits whose loss the operator did not intend. Emptying the learner's directory avoids the bug; it then needs `member add` again.

**Test.** `test_known_issue_a_later_learner_does_not_undo_the_restore_of_a_cold_copy`, an expected failure. It uses one voter, since with three the result
depends on the order of the replies. No test shows the voter's exit.
