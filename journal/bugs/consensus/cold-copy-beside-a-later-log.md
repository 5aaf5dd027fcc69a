# A later log silently replaced a cold copy

**Found by** a model's reading of the code.

**Symptom.** An operator put a cold copy back on three of four voters, and started all without `recover`. They copied the fourth's later log, which undid the restore.

**Cause.** The gate treated any number of copied directories as rollbacks, because moving all directories looks the same.

**Fix.** It does not: a majority of moved directories holds every commit. If most voters with a log run on copies, and a node has commits of a later term beyond all of them, the gate stays closed
and names that node. Copies without a later log still start, so moves need no command. A node counts as a copy until it holds a new commit: at first it did for the life of its process,
and a voter that had once moved still undid the restore, as an independent model's test showed.

A later tester's reading showed the reverse: one copy from the time of a single voter was a majority of its own membership, and closed the gates of four voters.
The rule now holds only if the voters on their own directories are no quorum of the best log. `test_one_copy_from_the_time_of_a_single_voter_*` fails without that.

**Cost.** Two old copies of three voters now need `recover`, or one of them an empty directory.

**Test.** `test_a_later_log_does_not_replace_a_cold_copy_without_the_command` and `test_a_running_voter_that_once_moved_*`.
