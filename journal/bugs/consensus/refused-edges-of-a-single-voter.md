# A rolled-back single voter served the edges that it had refused

**Found by** a model that tested the logic tier on real processes.

**Symptom.** After a return to a disk image, the voter reported `lost_commits`. One more restart, or a learner with the same old log, let
the edges play on without about 100 acknowledged taps, and without `--accept-data-loss`.

**Cause.** The refusal was only in memory. The log kept growing in the same term as the lost history, so it soon held the edge's
position. Learners did not check positions at all.

**Fix.** An edge's position includes the random tag of its term, so the comparison needs no memory. A single voter and its learners ignore
an edge until their log holds its position, also while they are in the rejoin gate. Stopping the log during a refusal was rejected: one edge
could stop play, and the log also grows before the first edge connects.

**Test.** `SoleVoterImage.serves_no_edge_that_saw_lost_commits_through_a_learner_or_after_a_restart`.

**Cost.** 4 bytes per feed message. With a single voter, a lagging learner answers a new connection once it has caught up with the edge.
After a cold copy, the learners need `--accept-data-loss` too if an edge cannot reach the voter. A reviewing model found that they refused it
silently, so they now report `lost_commits`.
