# A voter exited over a fork that held only barriers

**Found by** the simulator, with seeds 13001213 and 14005911.

**Symptom.** A dispute had stopped the ticks. Two voters elected a leader, and one of them returned to a snapshot and elected another with the
third. The holder of the first barrier exited with 2.

**Cause.** Every contradicted commit counted as a possible copy of acknowledged inputs.

**Fix.** A node that a majority contradicts first removes the barriers at the end of its log, gives up its record, and takes the rejoin gate.
If the fork includes any other entry, it finds it again there and exits as before. A snapshot in progress at such a barrier is discarded.

**Test.** `Fork.holder_rejoins_only_if_its_lost_commits_are_barriers`.

**Cost.** A log that is kept may lack its last barriers. A barrier that a snapshot covers still causes the exit.

**Remainder.** In seeds 14370118 and 14371418, the fork also holds ticks that committed during a dispute and so reached no edge
(`RollbackKnownIssue.holder_*`). The edges' reports rightly open the reverted voter's gate. Rejected, by reasoning: discarding those ticks too. Their
holder cannot tell this fork from one after a young snapshot, in which it has the only copy of acknowledged inputs.
