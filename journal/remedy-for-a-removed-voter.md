# After a cold copy, the remedy is to delete a table that is already deleted

**Found by** an independent tester (a model).

**Symptom.** A cold copy from before a voter's removal was started with the current configuration. All voters awaited the removed one, and advised
"delete it from this node's configuration".

**Cause.** The copy's log lists that voter. `describe_awaited_voters` has one text for the voters of the log and those of the configuration.

**Not fixed,** and no fix was attempted. The working remedy is to add the voter's table again and to start it.

**Test.** `test_known_issue_remedy_for_a_voter_that_only_a_cold_copy_lists`, an expected failure.
