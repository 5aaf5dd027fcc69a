# The old machine of a moved single voter forked the world

**Found by** an independent tester (a model). A single voter with a learner was moved, and its old machine later started the node again.
Both processes led, the edges changed between the histories, and each player lost 60 to 100 acknowledged taps.

**Cause.** The learner still dialed the old address, and took the old process for the original. That process copied the learner's log in
its rejoin gate. It then held every commit that the edges had received, so it refused none of them.

**Fix.** Only a single voter starts terms, and it stores each before it leads. A peer's entries of a later term thus prove that the node has
run on another directory. `LostCommitDetector::check_peer_log` then exits with 2, before the gate adopts the term. This also covers a
process that resumes from a pause, even if it was started with `--accept-data-loss`. The cost: a single voter on a disk from before its last
restart needs that flag to continue from its learner's log.

Letting the learner prefer the announced address was rejected: the old process would wait, and take over at the moved one's next restart.
An old process that reaches no learner still leads its own log, and only the edges that saw later commits reveal that, as for a disk image.
That needs its intact-disk record, or a configuration without the learner. A second tester (a model) showed that such a configuration sufficed beside a running
learner, which the gate did not ask. A single voter now asks the learners of its log too. It does not await them, since a retired one would block its start.
A learner with the old address exits at once. A learner with the new address rejects its connections until the moved voter stops. The
learner then sees a forked voter, and exits with 2. This remains open, since the learner cannot tell which of the two processes is current.

**Tests.** `operations.test_the_old_machine_of_a_moved_single_voter_exits_*`, and the expected failures
`operations.test_known_issue_old_machine_*`.
