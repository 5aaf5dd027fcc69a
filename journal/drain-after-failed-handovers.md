# Failed handovers kept a player on a draining edge

**Found by** the models that tested faults.

**Symptom.** After three failures a player stayed for up to 30 s more, and with old penalties for up to 96 s, beyond the edge's exit.

**Cause.** The limit on attempts and the penalties applied to a drain. Exempting every request to leave [was rejected](loss-recovery.md), since an edge
that sheds load asks in the same way.

**Fix.** A player who has been unable to leave for 2 s probes its source, and again every 10 s. If the reply says `draining`, the limit restarts. The
penalties end only if no other destination is left, so untried sites come first.

**Tests.** `LimitedServer.a_drain_continues_after_three_failed_handovers` and `AttemptStateMachineTest.old_penalties_*`.

**Cost.** On a draining edge, the limit is three failed handovers in 10 s instead of 30 s.
