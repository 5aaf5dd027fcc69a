# A paused display blocked its edge's drain

**Found by** an independent tester (a model).

**Symptom.** One application kept its handle but did not call `get_frame`. Beside an empty neighbor, `drain` failed at any timeout, and SIGTERM took all of `drain_timeout_s`.
The recovery that followed stayed a twin until the display resumed, so it blocked the next edge's drain too. If that edge lost its feed, no input was acknowledged.

**Cause.** Only a refresh could switch to a twin, so a paused display started no handover and completed no recovery.

**Fix.** A paused client that is asked to leave starts an ordinary handover, which takes only spare capacity. It switches once the twin has sent a granted frame, if the display has been
paused since before the attempt. A recovery completes at a frame that was due within the pause. No frame is displayed that the gate could compare, and the switch is reported as a recovery, like any without the gate.
A refresh during the attempt restores the gate, so a process that wakes from a suspension does not bypass it. A failed handover of this kind counts toward the backoff and the limit.

**Cost.** Each such player adds one recovery with the reason `source_draining` to the metrics.

**Open.** A join completes only at a refresh, so an application that has never called `get_frame` still holds a twin, and blocks a drain:
`KnownIssue.drain_moves_an_application_*`. Completing it earlier was not tried, since that changes the events of every application that loads after it has created its handle.

**Tests.** `PausedDisplay.*`. All four were seen to fail without the fix.
