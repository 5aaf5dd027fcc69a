# A full outbox turned parallel apply off

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** With a full outbox, 3,200 of 9,000 inputs per second were applied, and acknowledgements took over 10 s.

**Cause.** Any refused event made its speculation invalid.

**Fix.** A speculation records the least size that was refused, and is valid while the outbox still has no room for that.
Of 6,000 inputs per second, all are now applied within 0.1 s, against 2,600 before.

**Test.** `FullOutbox.inputs_that_emit_events_are_applied_in_parallel`.
