# After a cold copy, the remedy is to delete a table that is already deleted

**Found by** an independent tester (a model).

**Symptom.** A cold copy from before a voter's removal was started with the current configuration. All voters awaited the removed one, and advised
"delete it from this node's configuration".

**Cause.** The copy's log lists that voter. `describe_awaited_voters` had one text for the voters of the log and those of the configuration.

**Fix.** If the node's committed membership lists the awaited voter, the remedy is to put its table back, start it and remove it again.
The first text omitted that it needs an empty directory or the copy's. An independent tester (a model) started it with its last one, which undid the restore.

**Test.** `test_remedy_for_a_voter_that_only_a_cold_copy_lists`.
