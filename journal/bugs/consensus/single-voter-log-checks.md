# A single voter accepted lost commits, and refused a torn write

**Found by** a reviewing model and a model that tested consensus. It became ready on an old directory, also one from before the cluster grew,
and with a wholly corrupt last segment. It refused every start after a power cut that tore only unsynced records.

**Cause.** It erased the record that proved a loss, compared only segment numbers, and took any valid record after an invalid one for corruption.

**Fix.** The identity file's segment must have a valid record. A gap is a loss only if a later record depends on it or holds a higher commit index.
The voter exits with 2 if its record is ahead, its directory is an unconfirmed copy, or it is empty beside its learner. It refuses each edge
whose newest log position is not in its log, and reports `lost_commits`. A first version exited on that evidence too; the fuzzer's seeds
showed that one edge could then stop the node, and the edge had already taken the old voter's clock epoch.

A testing model found that edges that had outlived a restore into a new cluster were no witnesses, since they keep their first cluster id.
A request now names the cluster of its position.

**Cost.** Its cold copy needs `--accept-data-loss`, and so does a directory that was moved to another file system across a reboot: it
has the same bytes as a stale copy.

**Remainder.** Without a record or a witness, a restored disk image has the bytes of a power cut at the image's time. Refusing it would end
unattended reboots. Awaiting the edges does not help either: the run in which an edge joins after the image, acknowledges an input and dies before
the rollback gives the voter the same disk and the same messages as the power cut. No refusal could bring the inputs back, since the rollback has
destroyed the only voter's copy. A configured learner is awaited, and keeps its log.

**Tests.** `SoleVoterDisk.*` and `SoleVoter.*` in `tests/consensus/rollback_test.cpp`, and `tests/operations/rollback_test.py`.
