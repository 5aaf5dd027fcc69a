# A voter waited up to 39 s for a dead copy source

**Found by** a model that tested consensus on real processes.

**Symptom.** The leader died while a voter copied its snapshot over 1 Mbit/s. The remaining two elected nobody for 10 to 39
s.

**Cause.** A copy failed only after seven retry intervals, which a slow link raises to 8 s each, and the node ignored Raft
meanwhile.

**Fix.** The copy fails once the nodes that have asked for a vote since the source's last message form a majority with this
one, or when a leader of a later term sends entries and the source has been silent for 100 ms. Giving up at any vote request
would let one partitioned voter of five interrupt a slow copy forever.

**Tests.** `SnapshotCopy.from_a_dead_leader_does_not_delay_the_election`, `.learner_changes_from_a_dead_leader_to_the_next`
and `.finishes_on_a_slow_link_while_a_partitioned_voter_campaigns`.

**Cost.** On a slow link, a change of leader can restart the copy from the new leader although its source is alive.
