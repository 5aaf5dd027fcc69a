# A dead source delayed the election by 8 s after an abandoned copy

**Found by** an independent model's rerun of an earlier release's cases, on a busy machine.

**Symptom.** One of three voters copied a snapshot over a slow link when the leader died. No input was acknowledged for 8.8 s.

**Cause.** After an [abandoned copy](copy-beside-a-campaigning-node.md), the next one ignores candidates for twice the time in between, up to 8 s. That time
includes any wait for a leader, and the value never fell again.

**Fix.** Each reply bounds it by twice the measured time of a chunk.

**Test.** `SnapshotCopy.from_a_dead_leader_does_not_delay_the_election_after_an_abandoned_copy`.
