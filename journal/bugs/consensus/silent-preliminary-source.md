# The rejoin gate awaited a dead voter whose last reply had the best log

**Found by** an independent tester (a model), as a regression of the copy that reveals later lease holders.

**Symptom.** A voter returns after over 2.5 s and hears the voter with the best log, which then dies. The others start afterwards.
An intact majority ran, but elected no leader.

**Cause.** The dead voter's reply required a copy, which starts only once its source has replied 100 ms after the last change of any log.

**Fix.** The gate starts again if that source has not replied for 0.5 s, as it does after a failed copy. Receive times decide that,
since request times would restart the gate without end behind a slow link.

**Test.** `InactiveVoter.awaits_no_dead_voter_whose_last_reply_had_the_best_log`.

**Cost.** Play resumes up to 0.5 s later in this case than without the copy.
