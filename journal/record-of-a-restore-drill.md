# A restore drill erased a live voter's intact-disk record

**Found by** a model that tested the operator's procedures.

**Symptom.** After a cold copy had run on a live voter's machine, that voter's restart beside a dead one stopped play. A single voter
accepted a truncated log, and lost 20 acknowledged taps.

**Cause.** The record's name held only the cluster id and the node id, which a copy shares.

**Fix.** The name includes a hash of the data directory's path. A node that runs from another directory and returns is refused by its
generation, like one that has run on another machine.

**Test.** `SharedMemoryRecord.is_kept_while_a_copy_of_the_directory_runs_on_the_same_machine`.

**Cost.** None.
