# A leftover spare made a log look corrupt

**Found by** a model that tested storage on real processes.

**Symptom.** After `rm DIR/*; cp COPY/* DIR`, a single voter later exited with "log-N is corrupt".

**Cause.** The hidden `.spare-log-N` of the abandoned history was reused as `log-N`. The checksum's salt is the segment
number, so its old records were valid again and looked like records after a gap.

**Fix.** A start deletes the spares that are numbered at or above the last segment, so a file only ever gets a higher number.
A random salt would need a new format. Deleting all spares would make every start write 16 MiB first.

Reading showed that a batch of operations could rename an old segment before it had synced the next one's header. A removal
now syncs first.

**Tests.** `RealFiles.spare_of_an_abandoned_history_is_not_reused_for_its_own_segment_number`. The order of sync and removal
has no test.

**Cost.** None.
