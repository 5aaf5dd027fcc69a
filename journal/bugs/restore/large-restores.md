# A large backup could not be restored

**Found by** an independent tester (a model), whose restore of 285 MB timed out.

**Symptom.** With a longer `--timeout`, a restore of 408 MB still failed after 461 s and 14 terms (28% stolen CPU time).

**Causes and fixes.** Only the last three causes were observed directly.

| Cause | Fix | Test |
| --- | --- | --- |
| The default timeout of 300 s covers under 300 MB. | It grows by 5 s per MB. | `RestoreTest.reaches_the_rate_that_the_default_timeout_assumes_between_distant_voters` checks only that rate. |
| Every snapshot copied the received parts at once, which caused elections. | The entry count makes no snapshot due during a restore. | `RestoreTest.keeps_its_parts_out_of_the_periodic_snapshots` |
| The parts expire after 10 s, and staging the file on a new leader can take longer. | The command makes that leader commit empty parts meanwhile. | `RestoreTest.keeps_its_parts_while_the_next_leader_stages_the_backup` |
| Two unanswered requests in one term ended the command. | Once the file has been staged, it retries until its timeout. | `test_a_restore_survives_unanswered_requests` |
| A busy leader did not stage 408 MB within the request's 32 s. | That timeout grows by 0.5 s per MB. | None |
| Each of eight stagings deposed its leader, whose event loop freed a copy of the backup. | The admin thread frees it. | None |

With these, the 408 MB were restored in 328 s with the default timeout, across two changes of the leader (one run, overloaded cores, 16% stolen CPU time).
Its last entry blocked the nodes for about 20 s.

**Cost.** During a restore, a node's log can reach its limit of 16 to 23 segments.

**Not fixed.**

- One entry decodes the whole backup on the event loop, so frames stop for 1.2 to 1.7 s at 12 to 80 MB, and for longer above. Decoding in parts was not tried.
  `LargeRestore.known_issue_no_entry_decodes_for_longer_than_the_edges_predict` charges each entry the measured 50 ns per byte that it takes from the restore buffer.
- A drill has the live cluster's id, and a backup does not hold `cluster_name`. So the live cluster accepts a drill's backup without `--allow-other-cluster`
  (`test_known_issue_a_backup_of_a_drill_counts_as_that_of_another_cluster`). It saves the replaced world as usual. A fix needs a new backup version.
