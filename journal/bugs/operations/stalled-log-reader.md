# A stalled log reader stopped key reloads, metrics and the exit

**Found by** two independent models, which tested the operator's tools and the use of the kernel.

**Symptom.** With a full pipe as standard error, an edge kept a retired key after SIGHUP, counted no attempts, and
outlived two SIGTERMs.

**Cause.** The thread that blocked in `fputs` also reloaded keys, counted reports and read the CPU quota, and the exit
joined it.

**Fix.** Lines, key reloads, reports and the load log each have a thread. The exit waits 1 s for the lines, and 2 s for
a fatal error's message, which would otherwise have prevented a failed node's restart. Lines whose write fails count
toward `log_overflow`. An edge's concurrent reloads run in sequence.

**Test.** `test_a_stalled_log_reader_costs_only_lines`.

**Cost and limits.** Three more threads per edge and one per logic node. The queue holds 8,192 lines instead of 1,024
tasks, since one task used to write all lines of a report.
