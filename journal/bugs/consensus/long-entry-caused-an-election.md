# A long entry caused an election

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** Entries of over 125 ms, as from costly inputs, joins or a backup, changed the leader, although its successor had to apply the same entries.

**Cause.** The event loop applies entries and sends heartbeats, and all timeouts took its silence for a failure.

**Fix.** A node that has applied entries for over 25 ms expects twice as long a silence from its peers, and returns to the event loop. A thread for heartbeats was not built: the
event loop owns the connections, and such heartbeats would keep a hung leader in office.

**Cost.** A leader that dies in a long entry is replaced later, [by at most 0.5 s](leader-death-in-a-long-entry.md) beyond the entry and the election timeout. An entry of over 450 ms still suspends the leader until the voters have replied.

**Test.** `ExpensiveInputs.long_entries_cause_no_election`.
