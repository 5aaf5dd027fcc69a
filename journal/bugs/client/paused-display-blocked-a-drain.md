# A paused display blocked its edge's drain

**Found by** an independent tester (a model).

**Symptom.** One application kept its handle but did not call `get_frame`. Beside an empty neighbor, `drain` failed at any timeout, and SIGTERM took all of `drain_timeout_s`.
The recovery that followed stayed a twin until the display resumed, so it blocked the next edge's drain too. If that edge lost its feed, no input was acknowledged.

**Cause.** Only a refresh could switch to a twin, so a paused display started no handover and completed no recovery.

**Fix of the recovery.** It completes at a frame that was due within the pause. The tests are `PausedDisplay.completes_a_recovery` and
`.gets_acknowledgements_*`, which were seen to fail without it.

**The drain stayed open at first.** A paused client that switched at its twin's first granted frame ended the drain. But
another tester (a model) showed that a pause of 1.3 s then put 12 of 12 players on an edge with wrong colors, where they stayed, and 10 of 12 on a lossy one.
A wrong picture is worse than a slow drain, so that part was undone. The drain was [fixed later](../../evacuation.md#drains), by comparing frames that are not displayed.
