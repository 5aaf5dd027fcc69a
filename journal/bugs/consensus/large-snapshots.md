# Large snapshots could not be copied or read

**Found by** a study of scale. A voter with an empty directory had not joined a world of 16 million entities after 420 s, and a state
of 4.30 GB did not decode although one of 4.29 GB did.

**Causes and fixes.** Every size between taking a snapshot and loading its copy was reviewed.

| Limit | Effect | Fix |
| --- | --- | --- |
| `LogCopier` abandoned a snapshot above 1 GiB | The copy restarted without end. | No limit |
| A record's size has 32 bits | The snapshot loaded as damaged, after the segments that it covered were deleted. | The file's size supplies the upper bits. |
| The state's length was padded to 35 bits | The same above 32 GiB | Ten bytes, in version 3 |
| The source retained 1 GiB of entries | A copy restarted if the log grew by more meanwhile. | 1 GiB plus twice the snapshot's size |
| The source forgot a copy after 30 s without a request | Loading takes 7 s per GB and blocks the requester, which then needed a new snapshot. | 30 s plus 100 s per GB |
| The source forgot a copy while the peer still caught up through Raft | On a link little faster than the log, the copy repeated. | Each acknowledged append renews the retention. |
| Each peer's snapshot has other bytes, and the copy followed the leader | Each election discarded the part received. | The copy returns to a former source that has sent more, once that one answers. |

A header with a 64-bit size was rejected. Released programs wrote such files whole, with a valid checksum and only the size truncated,
so taking the upper bits from the file also opens those. An earlier program still finds the version byte, and refuses the directory.

A table's record count keeps 32 bits, and `IdTable` hashes to 31. That is 146 GB of entities.

**Measured** on real processes with tmpfs and a busy machine, one run each:

| Case | Result |
| --- | --- |
| An empty voter of three copies 16.5 million entities (1.12 GB), with the first six fixes | Ready after 362 s. It changed its source twice, and received 3 GB. |
| The same with the last fix | Ready after 168 s, with 1.12 GB from one source. Elections differ between runs, so only `copy_outlasts_elections` isolates that fix. |
| A single voter with 64 million entities (4.35 GB) is killed after it has deleted the covered segments | Ready after 57 s with every entity. `recover` then takes 7 s. |

`CatchUpPacer` limits a copy to about 6 MB/s while the log commits. A copy above 4 GiB was not run on real processes.

**Tests.** `LargeSnapshot.*` and `CopyRetention.*`.
