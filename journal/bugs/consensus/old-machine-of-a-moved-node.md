# The old machine of a moved voter disconnected the live one

**Found by** a test of zone failures on real processes.

**Symptom.** Voter 1 moved to a new address and led. The voters had the new configuration, and the learners still ran with the old one. When the old machine
started its node, every learner closed its connections to the leader, and stalled.

**Cause.** Of two processes with one id, `LogicNetwork` kept the one at the configured address.

**Fix.** On a learner, `PeerProcessSelector` prefers a process whose confirmed tick has risen within 1 s, which takes a quorum. The address only breaks ties. On a voter, the address alone decides. The other process stays
connected and is ignored, so its progress remains visible, and it causes no TLS handshake every 150 ms.

| Option | Result |
| --- | --- |
| Keep the process that connected first | A learner that restarts can meet the old machine first. |
| Take the higher tick | A restore drill that dials a live node can have it. |
| Exchange messages with both | A cold copy that dials the live voters could pass the rejoin protocol. |
| Let voters prefer progress too (the first version) | **Lost 103 to 107 acknowledged taps in 2 of 2 runs** of an independent test. While a replacement restarted, the old machine rejoined, and then excluded it for good. The operator believed that machine retired, and wiped it. |
| Count the progress of a sole voter too | Failed three tests: its old machine exits only once a learner has answered it. |

**Limit.** A voter that still runs with the old address accepts the old machine, and gets nothing from the moved node.

**Tests.** `daemon.PeerProcessSelectorTest`, `test_a_replacement_displaces_the_old_machine_that_rejoined_during_its_restart`, and `test_the_old_machine_of_a_moved_leader_does_not_stall_a_learner`, which times out on 0.5.2. With five voters and four
learners in network namespaces, 0 of 9 nodes became unready.
