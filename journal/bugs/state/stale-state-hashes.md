# A restarted voter's earlier hashes counted again

**Found by** a model that tested the simulator, from seed 9102812, and then on real processes.

**Symptom.** Voter 1 diverged and was killed, and voter 3 then diverged alike. When 1 returned with the correct build, the wrong
hash committed, and the correct build could never replay the log.

**Cause.** The leader erased a node's hashes only above its reported tick. A restarted node replays its disk before its first
message, so the hashes of its ended process stayed, and counted as soon as the node reported again.

**Fix.** A report carries a `replica_id`, and all hashes of a node are erased when it changes. A copied snapshot replaces a
diverged state in the same way, so it changes the id too. It costs 4 bytes per message between logic nodes.

**Tests.** `DivergedReplica.loses_its_hashes_at_a_restart` and `loses_its_hashes_when_it_copies_a_snapshot`.
