# One player's inputs kept every voter from starting

**Found by** an independent model's test of consensus and storage, on real processes.

**Symptom.** A player sent inputs that held log records. At their next start, all voters and `recover` exited with "format version 255".
With an imitated commit index, every log counted as damaged. Headers that announced 15 MB made the load take 4.5 s.

**Cause.** A reused segment keeps its earlier bytes, the checksum's salt was the predictable segment number, and the loader searched everything
behind the last record for further ones. A kill between a record and its 16 zeros could even put an imitation into the log.

**Fix.** Each record [ends with a tag](../../record-tags.md) that depends on a secret of the directory and on its offset. Only a file's first record
can refuse the directory. Segments without tags get a linear scan that skips the data of whole entries. Snapshots, backups and the
timeline archive were read again: each decodes from offset 0 by stored lengths and never searches, so they needed only tests.

**Cost.** 8 bytes per record, and three multiplicative hashes. The format version is unchanged, so 0.6.0 reads the new segments.

**Tests.** `RecordImitation.*` and `UntaggedSegment.*` in `tests/consensus/record_imitation_test.cpp`, and
`TimelineArchiveTest.block_inside_an_event_is_not_loaded_from_a_torn_file`.
