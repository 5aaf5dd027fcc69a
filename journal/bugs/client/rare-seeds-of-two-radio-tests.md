# Two radio tests hold only for most seeds

**Found** when a change of the logic tier shifted the simulator's random draws.

| Test | Symptom at seed 10 | 0.5.2 | Now |
| --- | --- | --- | --- |
| `SlowDecoder.hands_over_without_a_freeze/60_ms_9_ms` | One handover is cancelled after 3 s, without a freeze | 5 of 400 seeds | 3 of 400 |
| `BurstLoss.freezes_handovers_only_without_recovery` | The tap latency's p99 is 158 ms. The test allows 150, and the guard for burst loss 200. | 0 of 50 | 1 of 50 |

In the first, the frames match, so the switch is probably withheld because the twin's next decode is always urgent: two decodes of 9 ms exceed a tick. The
cancellation is reported as `similarity_below_threshold`, which misleads. The second was not traced.

**Open.** Both assertions are expected failures at that seed.
