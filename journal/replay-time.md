# A restart replayed expensive entries for over 5 s

**Found by** a model that tested large worlds on real processes.

**Symptom.** With timers that took three quarters of each node's time, a restart of all voters stopped frames for up to 7.4
s.

**Cause.** Only the number and the size of the entries made a snapshot due.

**Fix.** A node measures the time that its replica spends on entries, and starts a snapshot after 1 to 1.35 s of it,
depending on its rank.

**Tests.** `Snapshot.bounds_the_time_that_a_restart_spends_on_expensive_entries`.

**Cost.** A node that applies entries for over 13% of its time takes more snapshots: one every 1.3 to 1.8 s at 75%.
