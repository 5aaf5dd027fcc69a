# Former voters stop a restored single voter

**Found by** an independent tester (a model). A single voter's cold copy was put back after the cluster had grown to three. When the two
other machines started their nodes, the live voter exited with 2. Its error's remedy brought back the world from before the restore.

**Cause.** `ForkDetector::is_majority_forked` counts the forked peers that are voters in their own log.

**Attempt.** A single voter that counts only its own members survived the tester's script. But a disk image from before the growth then
continued to lead beside the live voters after a partition, which widens a loss. `SoleVoter.disk_from_before_the_growth_stops_leading_after_a_partition`
now shows that. The logs look the same in both cases. Only the operator's `--accept-data-loss` differs, and no file records it, so a fix
probably needs a new log format. The bug remains open.

**Partial fix.** A node cannot tell which side of a fork is live, so neither of its errors says so any longer. Both end with `fork_remedy`, which
gives the steps for keeping either history. A file that records the flag was considered and not built: the former voters form a majority of their own, so two
leaders would then serve one cluster id.

**Tests.** `operations.test_remedy_for_former_voters_keeps_the_restored_history`, and the expected failure `operations.test_known_issue_former_voters_do_not_stop_a_restored_single_voter`.
