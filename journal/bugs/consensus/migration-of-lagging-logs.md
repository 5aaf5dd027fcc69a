# The migration gave harmful advice, and a new cluster id each time

**Found by** a model that tested consensus on real processes, and one that tested the operator's procedures.

**Symptom.** With one lagging and one empty voter, the migration said that two logs of one cluster "share no history", and
advised moving away what is old or foreign without saying which. A cold copy from before the upgrade migrated to another
cluster id, so running edges lost their feed.

**Cause.** A log that ends before the newest one's snapshot was listed among the contradicting ones. The id was random.

**Fix.** The id is the fingerprint of the newest voter's log. The refusal says that the logs cannot be compared, and names
the directories to keep.

The refusal itself stays. Format version 1 has no identity, and the two logs have no position in common. So the nodes see the
same as for a foreign newest log beside the cluster's last own one, which a migration would overwrite. After the operator has
moved the lagging directory away, the migration proceeds.

**Tests.** `Migration.names_the_log_to_keep_beside_a_lagging_and_an_empty_voter` and
`Migration.of_the_same_directories_gives_the_same_cluster_id`.

**Second attempt at the refusal.** `MigrationKnownIssue.proceeds_beside_a_lagging_and_an_empty_voter` and
`Migration.does_not_replace_the_only_own_log_by_a_newer_foreign_one` differ only in a snapshot's state, which the other log cannot reach. No rule on
terms, indexes or members passes both. Sessions that both states share would be evidence only after a lag of seconds, and only with players.
Proceeding would be right whenever the empty disk is the only bad one. It was rejected, since it trades one manual step during a planned stop for the
loss of a world.

**An earlier release's random id.** A cluster that such a release migrated keeps its id, so its copy from before the upgrade got another, and
the edges needed a restart. The identity holds the migrated fingerprints, and the derived id is one of them. Nodes now tell them to each starting edge, which
changes to such an id once more of its feed nodes have it than the present one. The tests are
`test_running_edges_follow_a_cold_copy_from_before_an_earlier_releases_migration` and `ClusterChoice.follows_most_nodes_to_an_alias_and_back`.
