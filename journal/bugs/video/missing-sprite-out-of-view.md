# The gate accepted twins with `missing_sprite`

**Found by** an independent tester (a model): four players rode side by side, 5.6 m apart, to an edge with that defect, and 2 of 8 attempts completed.

**Result.** This is no bug. The defect omits the nearest entity in view, and those twins were accepted while none was in view.

**Method.** A temporary build rendered each of the defective edge's scenes a second time without the defect, and logged the largest
difference of a sample. I ran the tester's scenario and matched the log with the history's switches.

| | Seeds | Cancelled | Completed | With an omitted sprite in the last 6 pairs |
| --- | --- | --- | --- | --- |
| Real processes | 3 | 21 | 5 | 0 |
| Simulated | 30 | 196 | 61 | 0 |

An omitted sprite, even a sliver of 11 samples, differs by 56 to 120 levels in the frames beside those pairs. The accepted pairs differ by at most 6 levels on real
processes and 16 in the simulator. That is the trail which the renderer's luma history keeps of a sprite that has left the view. It decays
by a quarter per frame, and the gate starts to count once it is within the thresholds. A typical series up to the switch is 107, then 16, 12, 9, 6, 2 and 0 levels.

In 4 of the 66 switches, an entity entered the view again in the first frame after the pairs. Six pairs cannot show a defect that has no effect in
them. The same holds for `missed_tap` without a recent tap.

**Test.** `TwinTest.gate_rejects_every_defect_and_accepts_healthy_and_noisy_twins` has entities in view.
