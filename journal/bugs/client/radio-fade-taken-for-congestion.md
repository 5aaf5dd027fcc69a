# A radio fade that ended was taken for a saturated link

**Found by** an independent tester (a model), on real processes.

**Symptom.** After 7 of 12 players had lost 80% of their downlink for 2 s, the edge's capacity fell from 250 to 8. It shed players, and recoveries onto it took 2.3 to 3.2 s.

**Cause.** The [trial without repairs](../edge/repairs-on-a-congested-path.md) took any fall of the loss for its own effect, also that of a fade that ended meanwhile.

**Fix.** The loss must rise by 15 points within 1.5 s of the repairs' return, and fall again in a second trial of 0.7 s that starts at once. Within a minute of such
a confirmation, one trial suffices as before.

| Least capacity of about 250, in 5 simulated seeds | One fade | Five fades, 1.5 s apart |
| --- | --- | --- |
| Before | 26 to 27 | 12 to 14 |
| Only the rise confirms (rejected) | 246 to 253 | 5 |
| With the second trial | Over 160 | Over 160 |

**Tests.** `LimitedServer.keeps_its_capacity_after_*`. `CongestionDetection.counts_the_remaining_loss_as_an_overflow_only_briefly` asserted the bug, because its loss ended during the trial.
That input now expects no overflow, and the test has a loss that outlasts the trial.

**Cost and limits.** A real bottleneck is confirmed about 1 s later, and meets repairs once more. A second fade of under about 0.5 s just after the trial, or a fade within a minute
of real congestion, can still be mistaken.
