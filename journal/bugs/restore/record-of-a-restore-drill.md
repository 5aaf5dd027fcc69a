# A restore drill erased a live voter's intact-disk record

**Found by** a model that tested the operator's procedures.

**Symptom.** After a cold copy had run on a live voter's machine, that voter's restart beside a dead one stopped play. A single voter
accepted a truncated log, and lost 20 acknowledged taps.

**Cause.** The record's name held only the cluster id and the node id, which a copy shares.

**Fix.** The name includes a hash of the data directory's path. A reviewing model showed that this alone loses inputs: a single voter
that had moved to another directory returned to the first, whose record let it lead without its learner. So a node locks its record, and
removes the unlocked records of its own ids. Another showed that without a learner this still lost 120 taps, as earlier releases did. So a single
voter without a record of its own exits with 2 if such a record is ahead of its log.

**Test.** `SharedMemoryRecord.is_kept_while_a_copy_of_the_directory_runs_on_the_same_machine` and
`.is_removed_when_a_stopped_node_continues_in_another_directory`.

**Limit.** A drill that starts while the live voter is stopped counts as a reboot of that voter's machine. A single voter may then need
`--accept-data-loss` once, as may a second drill from the same copy.
