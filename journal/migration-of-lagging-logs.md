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

**Cost.** A cluster that an earlier release migrated keeps its random id, so its copy from before the upgrade still needs a
restart of the edges.
