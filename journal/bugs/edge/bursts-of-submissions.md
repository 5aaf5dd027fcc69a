# An overloaded worker submitted frames in bursts

**Found by** `AsyncFrames.an_overloaded_worker_leaves_its_oldest_sessions_unaffected`, once an unrelated disk write had shifted the simulator's latencies.
At 144% load, 5 of 12 sessions were unaffected, though the worker had time for 8. With other seeds, 39 of 120 runs had fewer than 6.

**Cause.** `EncodingPacer` assumed that a frame is complete when it is submitted. Behind a renderer's latency it thus took the worker for idle while frames still waited for
encoding, and admitted five at once, after which it admitted none for 10 to 12 ms. A frame of the oldest session that became due just after a burst waited for that pause and then for
the next burst.

**Fix.** The completed frames that wait count toward the pacer's budget.

| Change | Runs of 120 with fewer than 6 | Frames displayed in 400 ms |
| --- | --- | --- |
| None | 39 | 195.9 |
| **The fix** | 7 | 196.8 |
| The fix, without the bound on waiting frames | 17 | 197.2 |
| Spacing the frames of starved sessions, which had displaced the sixth session in the failing run | 40 | 196.3 |
| Continuing a deferral while any instance is throttled | 35 | 195.8 |
| The fix with that continuation | 7 | 196.4 |
| The fix with both | 5 | 196.4 |

Only the fix was kept. Spacing alone would have made the test's own seed pass, without any gain over all seeds.

**Tests.** That one, and `EncodingPacer.*`.

**Open.** The 7 remaining runs were not traced. Before the fix, the worst runs had restarted the deferral after a moment without a backlog. Real processes were not measured.
