# Absent voters served a second history after `recover`

**Found by** a model's reading of the code.

**Symptom.** After a recovery from one of six voters, the other five kept committing, or restarted and did so, beside the new cluster.

**Cause.** They ignored the survivor as a foreign peer.

**Fix.** The node whose log was continued answers each message of the former cluster with a notice. Answering only position requests left a recovered learner silent, as an independent model's test showed. That peer returns to its gate, which stays closed, and its status names the new cluster. It takes at most one gossip interval of 1 s.

**Limit.** A quorum that reaches no such node cannot tell the recovery from that node's death, and must continue. Sending the id to the edges would have the same limit. Nodes of 0.6.0 ignore the notice.
It is not stored, and a recovery from the cold copy of an earlier cluster sends none to the cluster in between.

**Test.** `consensus.Recover.absent_quorum_stops_*`.
