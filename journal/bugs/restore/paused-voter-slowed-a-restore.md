# A paused voter slowed a restore

**Found by** an independent model's test of the operator's tools.

**Symptom.** Beside one paused voter, a restore of 8 MB took 25 s instead of 4.6.

**Cause.** Each round of the command asked every node for its status, and waited 2 s for the paused one. A round lets the leader send parts for only 1 s.

**Fix.** A round asks only the leader, for as long as that leads in the same term. Each of the command's four steps still waits 2 s once, during which no transfer is running.

**Test.** `operations.test_a_restore_asks_no_other_node_while_the_leader_stays`.
