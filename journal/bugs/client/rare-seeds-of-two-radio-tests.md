# Two radio tests hold only for most seeds

**Found** when a change of the logic tier shifted the simulator's random draws.

| Test | Symptom at seed 10 | 0.5.2 | Now |
| --- | --- | --- | --- |
| `SlowDecoder.hands_over_without_a_freeze/60_ms_9_ms` | One handover is cancelled after 3 s, without a freeze | 5 of 400 seeds | 3 of 400 |
| `BurstLoss.freezes_handovers_only_without_recovery` | The tap latency's p99 is 158 ms. The test allows 150, and the guard for burst loss 200. | 0 of 50 | 1 of 50 |

In the first, the frames match, so the switch is probably withheld because the twin's next decode is always urgent: two decodes of 9 ms exceed a tick. The
cancellation is reported as `similarity_below_threshold`, which misleads. The second was not traced.

**Fix of the first.** Two decodes of 9 ms take 1.3 ms more than a tick, so a twin that had once missed its refresh never caught up. Seed 10
passed again after an unrelated change, but 6 of 300 seeds still failed. Such a twin now drops its backlog and continues at a keyframe,
which restores its whole slack.

**The second** has 149 ms in all of 50 seeds since hedged recoveries and the new steady delay changed the random draws. Its cause was
not found. Both assertions are ordinary again.
