# A snapshot copy repeated while the log grew by 1 GiB

**Suspected by** a reviewer (a model), as a hang.

**Experiment.** In virtual time, a learner copied a snapshot of 32 MiB while the log grew by 15 MiB/s.

| Link | Result |
| --- | --- |
| 250 kB/s | The copy began again after each GiB, three times in 180 s. |
| The same, then unlimited | The learner had caught up within 10 s. |
| The same, then the log stops, as without a quorum | The snapshot arrived, and the entries followed. |
| 33 MB/s, or a delay of 30 ms | One copy, and the learner had caught up within 30 s. |

**Conclusion.** Nothing was changed. A snapshot is smaller than 1 GiB, so a copy repeats only while it is slower than the log, and it ends once that
no longer holds. Retaining more entries would only exhaust the source's memory. A copy moves 256 KiB per round trip, which can also be the limit.
