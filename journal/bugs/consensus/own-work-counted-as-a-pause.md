# A load or a long entry counted as a pause

**Found by** independent models' tests of consensus and of the limits, on real processes.

**Symptom.** After a power loss from which one voter never returned, the others loaded 8 million entities and then awaited it forever, also
after another restart. Beside a dead voter, 3 s of expensive inputs stopped play in the same way. Earlier, two scripts had stopped on a loaded
machine, probably for the same reason.

**Cause.** Any 2.5 s between two calls of `Consensus` counted as a pause, which may hide a memory snapshot. All voters do the same work, so all became suspect.

**Fix.** [A thread that does nothing else](../../own-work-and-pauses.md) measures the pauses of the process.

**Cost.** One thread with 20 wake-ups per second. A memory snapshot younger than 0.45 s within a long entry, or than 2.5 s within the load, no
longer causes the gate. Outside such work it never did.

**Tests.** `LongEntry.*` and `PowerLoss.slow_load_*` in `tests/consensus/false_rollback_signs_test.cpp`, `PauseMeter.*`, and
`tests/operations/blocked_event_loop_test.py`.
