# A learner reported ready while it lagged or had diverged

**Found by** two models, which tested consensus and checked recorded histories.

**Symptom.** A learner that was cut off from the leader stayed ready 20 s behind. So did a diverged one that restarted in a dispute.

**Cause.** Readiness compared the log only with its position at the node's start. Reports carried only the last disputed tick, which a
restarted node took for the first, so the dispute never became 1 s old.

**Fix.** Reports carry the first undecided tick. The status has `replica.lag_tick_count`, and above 2 s the failure condition `lagging`. It compares with the
peers' checkpoints and not with the clock, which would blame every node in an outage.

**Tests.** `DivergedReplica.learns_of_a_stopped_log_after_its_restart` and `lagging_logic_node_has_a_failure_condition`.
