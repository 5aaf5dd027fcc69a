# A backup with a tick above 2^35 did not restore

**Found by** a model that tested the operator's procedures.

**Symptom.** With a valid `first_tick` of 3.5 × 10^10, a restore into a new cluster timed out, and a cold copy stalled the edges.

**Cause.** The leader dropped every `AdvanceClockCommand` beyond half of the tick range as malformed, also its own.

**Fix.** The bound is 30 days before the last tick, and a backup beyond it is refused with that reason.

**Tests.** `RestoreTest.continues_beyond_the_highest_first_tick` and `RestoreTest.refuses_a_backup_near_the_last_tick`.
