# An empty one of three voters waited for the dead source of its copy

**Found by** the simulator, in seed 7200138 with three voters.

**Symptom.** An empty voter passed the gate, and the leader died while it sent the snapshot. Play stopped until the leader returned, although the third voter held the log.

**Cause.** A failed copy restarts the gate, which needs all of three voters.

**Fix.** The passage still holds, so the node resumes its copy from any peer that has the position which the gate demanded. With four or more voters the gate opens by itself. Resuming there too
changed the source at every election, and a copy of 8 s never finished.

**Cost.** None. If only the dead source had that position, the node still waits, and the simulator's oracle does not count that as an outage.

**Test.** `consensus.DiskLoss.of_one_of_three_voters_is_repaired_*`.
