# A repeated sample caused an election

**Found by** a tester's script for [the entry budget](../../entry-budget.md), in which one player sends inputs of 75 ms among free ones.

**Cause.** The leader repeated an unexpectedly slow sample at once, and sent no heartbeat for both runs. Its followers do not run samples, so they expected no silence.

**Fix.** A sample of two ticks or more is not repeated. If preemption has caused its time, it ends one entry early. A single call of over 125 ms still causes an election when it is sampled, as every such call did in 0.6.0.

**Test.** `ExpensiveInputs.sample_of_75_ms_causes_no_election`.
