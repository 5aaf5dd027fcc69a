# `--accept-data-loss` outlasted its start

**Found by** a model that read the code. It was not reproduced on real processes.

**Symptom.** A single voter that was started with the flag admitted every edge for the life of its process. After a return to a memory snapshot, it would
have served the edges that had received the lost commits.

**Cause.** `LostCommitDetector::admit_request` tested only the flag.

**Fix.** The detector records each term, with its tag, in which the process has had a leader. The flag excuses no position in those. A timeout was
rejected, since an edge of the abandoned history may connect at any time. A term that began after the memory snapshot is still excused: it
looks like one of the abandoned history.

**Test.** `AcceptedDataLoss.covers_no_commit_after_the_start`.
