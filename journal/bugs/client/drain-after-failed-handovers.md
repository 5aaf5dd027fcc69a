# Failed handovers kept a player on a draining edge

**Found by** the models that tested faults.

**Symptom.** After three failures a player stayed for up to 30 s more, and with old penalties for up to 96 s, beyond the edge's exit.

**Cause.** The limit on attempts and the penalties applied to a drain. Exempting every request to leave [was rejected](../../loss-recovery.md), since an edge
that sheds load asks in the same way.

**Attempt, undone.** In 0.5.0, a player who had been unable to leave for 2 s probed its source every 10 s. If the reply said `draining`, the limit restarted, and the
penalties ended for lack of another destination. A reviewing model showed that this broke the documented backoff and the limit of three handovers in 30 s,
which protect the neighbors just when a whole edge's players fail to match there. No design meets both: after three failures, any earlier attempt exceeds the limit.

**Open.** The player stays until the limit or a penalty ends. If that is after `drain_timeout_s`, it recovers without the gate.

**Tests.** `AttemptStateMachineTest.a_drain_starts_at_most_three_*` for the limit. `LimitedServer.known_issue_a_drain_*` and
`AttemptStateMachineTest.known_issue_old_penalties_*` fail as expected.
