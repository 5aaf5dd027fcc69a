# A reader kept events that a recovered world lacked

**Found by** an independent model's test of the core, in 4 of 4 runs.

**Symptom.** An isolated leader appended entries that a later leader replaced. After `recover` had continued the former's log, `rolled_back` was 6 to 7 instead of 3 to 7.
The reader kept three events that the world lacked, and never got the three that it had under those numbers. Its old cursor would also have acknowledged those.

**Cause.** A failover starts no branch, so both logs gave the same branch and numbers to different events. The recovery's branch started only behind them.
A cold copy, and a backup of the other history, had the same defect.

**Fix.** Entries name their leader's term, and cursors the last 16 terms with events. See [event-lineage.md](../../event-lineage.md).

**Tests.** `backend.BackendServerTest.cold_copy_of_a_replaced_log_end_rolls_back_and_keeps_the_right_events`, `backend.EventLineage*`.

**Cost.** Log format 9, so an upgraded cluster has the defect until `format activate`. An entry grows by about 6 bytes, and a cursor by about 14 characters per term.
