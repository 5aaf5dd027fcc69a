# `content activate` succeeded beside a restarted edge that lacked the version

- **Found by** an independent model's test of that area.
- **Symptom.** For 1.5 s after an edge's restart with an earlier build, the activation succeeded, and that edge's players recovered without the gate.
- **Cause.** The edge serves before its predecessor's lease has expired, and the check saw only that lease.
- **Fix.** The registry notes the versions of a refused registration from the owner's address, and the leader checks those. They are not stored, and the log's own check ignores them, so no format changes.
- **Test.** `ContentActivation.content_is_refused_beside_a_restarted_edge_that_lacks_it`.
