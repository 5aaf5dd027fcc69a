# The example backend skipped commands after a restore of its database and two of the world

**Found by** a tester (a model), by reading, and then shown on real processes.

**Symptom.** The database and the world return to a backup, the writer submits command 4, and the world then returns to a later backup, which
has other commands under that number. Command 4 was never applied again, and kept its tick. The same happened to a pending command
of a database that returned to one of its own undone histories.

**Cause.** The writer took a new producer name only if the world was ahead. A world that had gone back too hid the restore of the database, so two
histories of the database numbered different commands under one name.

**Fix.** A name is random, and a new writer continues it only in the world's history in which it was chosen. Within one history, `next_sequence` does reveal a
restored database. A new writer also repeats the pending commands below `next_sequence`, and moves them to a new name at the first conflict.

A first version also renamed running writers. The test with faults then found commands out of order: a restore between the batches of two names let the later
name go first. The writer now starts over at the first name after a gap or a new `history_id`. Only a name's very first batch can still overtake.

A new name per writer would be simpler, but a world has only 4,096, and `raids.py` creates a writer per command.

The fix's tester found that a writer of 0.6.0 on the same database applied the commands of the new names again. The column of the payloads is therefore renamed, which stops it with an error.

**Limit.** A pending command in a backup of the database may have been applied afterwards or not. If an undone history of the database has used its number, and the world
can no longer compare the two or has been restored too, either guess can be wrong. The writer takes it as applied. If the comparison has expired, it logs that and the tick stays NULL.

**Tests.** `backend.BackendProcess.test_store_skips_no_*`, three of three failing before.

**Cost.** Up to one name per restore or restart of the logic tier, and one request per name and `submit_commands()`. The rules see the random prefix.
