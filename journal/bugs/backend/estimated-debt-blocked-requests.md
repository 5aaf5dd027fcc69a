# An estimated debt blocked all backend requests

**Found by** a tester of [the entry budget](../../entry-budget.md), on real processes.

**Symptom.** After one command of 10 ms, a batch of 1,024 free commands made every node answer all requests with 503 for 34 s. Closes and reads also waited behind costly batches.

**Cause.** The queue booked the last measured time per call, times 1,024, as a debt, and never compared it with what the batch took. All requests shared that queue.

**Fix.** Once an entry is applied, its measured time replaces the estimate, in the queue of joins and closes too. A discarded entry is refunded. Requests that call no rules bypass the queue.
The outage is now 0.03 s, and closes beside 48 producers of costly batches take at most 0.21 s.

**Tests.** `LogicLoad.free_batch_after_one_slow_command_*` and `.request_without_calls_of_the_rules_*`.
