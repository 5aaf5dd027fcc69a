# `check` could not read the history of an aborted run

**Found by** an independent model's test of the operator's tools. After a node had exited, `run` exited with 1, and `check` with 2 for an empty table.

**Cause.** The runner killed the load generator before that had flushed its tables. The test of this case deleted them first.

**Fix.** The runner sends SIGTERM and waits for up to 30 s. If a load generator dies nevertheless, `check` reports its truncated tables under `history` and ignores them,
since frames without their inputs would look like a loss.

**Tests.** `runner.VerdictTest.check_repeats_the_crash_of_a_node`, `.check_repeats_the_crash_of_the_load_generator`, `history.RecordedHistory.with_a_truncated_table_*`.
