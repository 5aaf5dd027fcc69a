# The old machine of a moved voter disconnected the live one

**Found by** a test of zone failures on real processes.

**Symptom.** Voter 1 moved to a new address and led. The voters had the new configuration, and the learners still ran with the old one. When the old machine
started its node, every learner closed its connections to the leader, and stalled.

**Cause.** Of two processes with one id, `LogicNetwork` kept the one at the configured address.

**Fix.** `PeerProcessSelector` prefers a process whose confirmed tick has risen within 1 s, which takes a quorum. The address only breaks ties. The other process stays
connected and is ignored, so its progress remains visible, and it causes no TLS handshake every 150 ms.

| Option | Result |
| --- | --- |
| Keep the process that connected first | A learner that restarts can meet the old machine first. |
| Take the higher tick | A restore drill that dials a live node can have it. |
| Exchange messages with both | A cold copy that dials the live voters could pass the rejoin protocol. |
| Count the progress of a sole voter too | Failed three tests: its old machine exits only once a learner has answered it. |

**Tests.** `daemon.PeerProcessSelectorTest`, and `test_the_old_machine_of_a_moved_leader_does_not_stall_a_learner`, which times out on 0.5.2. With five voters and four
learners in network namespaces, 0 of 9 nodes became unready.
