# Replaced timers piled up until one tick stopped every node

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** 1.5 million timers, each replaced 33 times, stopped all frames for 1 s, and took 8.3 times the snapshot's memory.

**Cause.** A replaced timer stayed in the queue, which one entry rebuilt at 32 times its necessary size.

**Fix.** Each timer knows its index in the queue, and a replacement removes it at once. Timers run in the same order, so logs replay as before. A sweep in slices was rejected: it cannot
tell the copies of a timer that returns to an earlier tick apart. There is now no gap, and memory is 4.6 times the snapshot.

**Cost.** Four bytes per timer, and two more lookups per replacement.

**Tests.** `EntityStore.replaced_timers_take_no_memory` and `.random_timers_*`.
