# A twin with wrong inputs ended the whole handle

**Found by** an independent model's reading of the client. No known defect produces such a twin.

**Symptom.** A twin's frame or acknowledgement that contradicted the client's inputs ended the handle with `session_rolled_back`. The manual promises a cancelled handover.

**Cause.** The check for a restore ran on every stream before the gate. It also took a twin's frames as evidence against the source's.

**Fix.** Beside a working source, such a twin is cancelled with `twin_ended`, and its frames are no evidence. After a real restore, the source or its replacement contradicts the client too.
The first fix reported `state_mismatch`, which made a restore during an overlap look like a divergence, in simulator seed 77.

**Test.** `AttemptStateMachineTest.a_twin_that_contradicts_the_inputs_*`.

**Cost.** A restore during an overlap can count one cancelled handover before the handle ends.
