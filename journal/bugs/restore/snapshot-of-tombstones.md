# A backup timed out after most players had left

**Found by** an independent tester (a model) who read the code.

**Cause.** The size of a snapshot's parts followed the number of sessions, also for the tombstones before them. Without sessions, an entry
wrote about five tombstones, so 10,000 outlasted the backup's timeout of 30 s.

**Fix.** A part holds at least a 48th of those bytes.

**Test.** `SessionTable.snapshot_of_many_tombstones_and_no_session_takes_less_than_a_second_of_entries`.
