# A cold copy repeated a term of the abandoned history

**Found by** the simulator, in one of 5,000 new seeds, and as a lead by a model that tested consensus.

**Symptom.** Clients that had lost nothing got no frame for 2.3 s, and then `session_rolled_back`.

**Cause.** Voters skipped 1,024 terms only if none had a valid record. One voter had been isolated since the copy, so its record still
matched. The other two had held an election without it, whose term the restored tier then used again.

**Fix.** They skip the terms if a majority lacks a valid record, since a majority suffices for a forgotten election.

**Test.** `ClusterIdentity.cold_restore_repeats_no_term_if_one_voter_has_not_run_since_the_copy`.

**Cost.** None.
