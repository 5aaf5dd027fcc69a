# The checker excused too much after a logic fault

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** `run` printed "All promises held" after every logic disk was erased. Beside a dead voter, a 10 ms pause
  of another excused all later freezes. Two faults of one voter counted as two voters.
- **Cause.** `FaultSchedule` counted fault records, and ended an outage 5 s after the last overlapping record. A record
  stays open until its node has caught up, so a node that never returned excused itself.
- **Fix.** The quorum is computed from distinct voters at each fault boundary, and the 5 s count from its return. A
  role's record names its voter in `node_id`. A restarted node whose record is still open violates `recovery`.
- **Tests.** `history.Quorum/PromiseTest`.
- **Cost.** The `faults` table has one more, optional column.
