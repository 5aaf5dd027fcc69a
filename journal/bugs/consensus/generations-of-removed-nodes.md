# After 64 node ids, a new learner could not join beside a dead voter

**Found by** a model that tested consensus on real processes.

**Symptom.** After 62 learners had come and gone, the next stayed in `awaiting_voters`.

**Cause.** The table of generations holds 64 rows, and dropped the earliest outside the log's members. An empty log has no
members, so it dropped a voter's row, and that voter's disk no longer counted as intact.

**Fix.** The table also keeps the node's own row and those of the voters that a peer with a newer log reports. The configured
members would not do, since they may be outdated.

**Tests.** `Membership.learner_joins_beside_a_dead_voter_after_more_node_ids_than_a_cluster_can_have_members`.

**Cost.** None.
