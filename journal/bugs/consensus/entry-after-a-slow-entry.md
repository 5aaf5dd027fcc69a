# One slow entry collected all waiting inputs into the next

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** 200 players' inputs went from free to 5 ms for 3 s. Once [a long entry was no pause](own-work-counted-as-a-pause.md), frames still stopped for 23 to over 30 s on four cores.

**Cause.** The limit on an entry's inputs comes from the least recent time per input, so it was practically unbounded after the first expensive entry.

**Fix.** An entry takes at most four times the inputs of the largest of the last five, or 256. The gap was 4.8, 12.2, 14.1 and 22.0 s in four runs.

**Remainder.** Ticks should not stop at all. By reading, the leader keeps sealing such entries while the first ones run on other threads, so the bound must cover all unapplied inputs.

**Cost.** A burst after a quiet period takes a tick more for each factor of four beyond 256 inputs.

**Test.** `ExpensiveInputs.slow_entry_after_free_inputs_collects_no_entry_of_all_waiting_inputs`.
