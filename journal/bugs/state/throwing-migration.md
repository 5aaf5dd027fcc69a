# A `migrate_state` that threw ended every logic node

**Found by** a model that read the code. Three independent testers (models) found the mixed builds below.

**Symptom.** Once new rules activated, every node exited, and again at each replay.

**Cause.** The activation was committed before anybody had run the migration.

**First fix.** The leader migrated a copy, once per process. That left two cases. A node that lost the leadership and led again activated
the rules on a later state. And a leader with a corrected build of the same version activated it for members with the defective one.

**Fix.** Each member migrates a copy once it has caught up, and reports the newer rules only then. When all have, the leader lets its entries commit and
names that state in its reports. Every voter migrates a copy of it, and the next entry activates the rules if the leader and a majority have passed. Trial and activation both see the tick after that state. A node whose trial threw reports the
active version until it restarts, and says so in `rules_rollout`. If results are missing for 300 ms beyond twice the leader's own trial, the log
continues, and the trial is repeated after 0.5 to 64 s, with a longer timeout. The results are in the reports and not in a leader's memory, so an election during a long
trial does not repeat it. A node that replays an activation with a defective build halts with `migration_failed`.

A first version waited for every member's trial of the last state. An independent tester (a model) showed that one learner with a quarter of a core then
froze the players at each retry, and the rules never activated. Now a minority whose build differs from the leader's, and throws only for the last state, halts.

An independent tester (a model) showed that learners then kept the result of their start, and halted once the voters were corrected. A member now repeats its trial
when a peer reports a later one that failed. That stalls its own feed for one trial, and the leader does not wait for the result.

Skipping a failed migration on every replica would not do: a corrected build would replay the same entry differently. Logging the migrated
entities would exceed an entry's size.

**Tests.** `MigrationTrialTest`, `ScoringCluster.rules_whose_migration_throws_do_not_activate_until_they_are_corrected` and
`test_rules_activate_although_their_migration_outlasts_the_election_timeout`.

**Cost.** An activation stalls the log for one round trip, one copy and one more migration of the entities, on the slowest voter of a majority. A start with newer rules takes one trial longer. Every member
needs the memory for that copy.
