# A later learner's directory undoes the restore of a cold copy

**Found by** an independent tester (a model).

**Symptom.** A learner was added after a cold copy, and kept its directory when the copy was put back. If it started first, all voters copied its log:
the world was that from before the restore, and no node had a condition. In one run with the voters started first, one voter copied that log and then
exited with 2. No acknowledged input was lost.

**Cause.** No restored disk is intact, so `RejoinGate::get_best_reply` takes the latest log, even that of a node that the voters'
own logs do not list.

**Fix.** A majority stores each commit, so a commit that all voters of a log lack proves a rollback. The replies do not show whether the operator
intended it. `has_restore_conflict` therefore keeps the gate closed, and `awaiting_voters` gives both remedies. The later node waits too, since a later
voter could otherwise win the first election. Only commits of a later leader count: a cold copy stops every leader, and replies that are merely
delayed then rarely conflict. Smaller groups need more evidence, since one old disk explains their replies:

- A single voter must have `--accept-data-loss`, which its restore needs anyway.
- Two voters follow a running leader of the later history.
- If the later directory belongs to one of the copy's voters, each voter waits whose own directory is a copy. One that only lags catches up, which frees the others.

Voters that hear no later node continue the copy. One that still waits then ignores the non-voter that their commits contradict.

**Rejected.** Ignoring the later log loses acknowledged inputs after an accidental rollback. An exit would make the other voters report a lost disk.

**Cost.** Most voters on old directories from before the last election now need the operator, where a peer's log used to repair them.

**Still open.** A member of the copy that keeps its later directory undoes the restore in two cases. If it is a voter and the others return to disk
images, the replies equal those of one old disk beside a lagging one, which must recover. A single voter's own learner is the documented source for
`--accept-data-loss`.

**Tests.** `cold_copy_test.cpp`, `operations.test_a_*_does_not_undo_the_restore_of_a_cold_copy` and
`operations.test_remedy_for_old_copies_keeps_the_later_commits`. The expected failures are `ColdCopyKnownIssue.*`.

**A further cost**, found by an independent tester (a model): a lagging voter whose directory has just been moved by copying, beside one voter on an
old copy, gives the same replies as a cold copy that the third voter kept out of. Both wait for the operator, where 0.5.1 recovered. No rule can tell
the two apart, so the fix stays (`operations.test_known_issue_an_old_disk_beside_a_moved_directory_needs_no_operator`).
