# Backups deposed the leader, or took 11 s for 1 MB

**Found by** independent models' tests of the limits and of the operator's tools, on real processes.

**Symptom.** Three backups of 2,048 full accounts under writes caused four elections. Backups of 2 MB took 5.7 to 12.9 s.

**Cause.** A snapshot serialized a whole account before its first change, which was 256 MiB in one entry. And each of eight tables took up to 96 entries however small it was, in a
running snapshot too.

**Fix.** Records share their data with the snapshot, which serializes them later, in parts. While a backup is requested, an entry appends at least 256 KiB.
There is no election and no event of over 66 ms, memory falls from 1,824 to 1,269 MiB, and backups of 1.3 MB take 0.2 to 0.5 s.

**Cost.** One more allocation, of about 48 bytes, per record.

**Tests.** `LargeSnapshot.change_of_an_account_does_not_copy_its_other_records` and `LogicLoad.backup_of_a_small_world_takes_under_2_s`.
