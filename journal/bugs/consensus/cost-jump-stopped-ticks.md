# A jump of the rules' cost stopped all frames

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** 200 players' inputs went from free to 2 ms: no frame for 10.4 s, and two elections. With 5 ms beside a dead voter, 21.5 s. 500 joins of 2 ms ran in one entry.

**Cause.** An entry's inputs were limited by the cheapest of five applied entries, and joins and closes not at all.

**Fix.** [One budget per entry](../../entry-budget.md), with samples that show a jump before the seal. Both cases then had no gap and no election. Rules that are not thread-safe [have since lost the samples](../state/sample-ran-serial-rules.md).

**Tests.** `ExpensiveInputs.jump_from_free_to_5_ms_*`, `.ticks_continue_on_nodes_that_are_preempted_*`, `LogicLoad.sudden_rise_*`, `.simultaneous_costly_*` and `.inputs_joins_and_batches_*`.
