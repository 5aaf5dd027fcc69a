# A CPU-bound `create_renderer` delays a herd of joins by 30 s or more

**Found by** an independent tester (a model), as a lead.

**Symptom.** On real processes, 24 players joined an edge with one core within 2.4 s, and each creation took 400 ms of CPU time. Other processes shared that core, and up to 6% of
the CPU time was stolen. One run took 10 s. In three others, 14 to 24 players had no frame after 45 s.

**Cause.** All creations run at once on [their own threads](slow-renderer-creation.md), so all end late. Their clients time out and attach again, while the abandoned creations
keep running: one run admitted 144 instances. The creations' CPU time also counts as the cost of frames, which lowers the capacity to as few as 1.

**Attempt, undone.** The factory measured the creations' CPU time, and the estimator kept it out of the peak costs, which last 20 to 40 s. One run took 30 s, and in three others
6 to 16 players had no frame after 45 s. Excluding that time altogether was not built, since nothing else limits the number of creations.

**Fix.** `CreationQueue` starts creations in arrival order, and drops those that are abandoned while they wait. A core takes further creations until their CPU times total 500 ms.
The expected CPU time is the lesser of the last two. A creation counts while it is runnable, and at first also while it is blocked, since it may read files before it computes.
One that costs under 4 ms never counts, so loads that only wait stay parallel. One that has spun for 1 s and twice the expected time no longer counts.

The first version ran one creation per core. Beside busy processes, one thread got less CPU time than many had: recoveries with loads of 20 and 100 ms took up to 2.8 s
instead of 1.4 s, in single runs on a saturated host.

**Results.** Seconds until the last player's frame, on real processes with one core per edge. Other processes shared the cores, and up to 18% of the CPU time was stolen.
An asterisk marks a host with at most 2% idle time.

| Players and CPU time per creation | Before | After |
|---|---|---|
| 24 joins on one edge, 400 ms | 37\*, and over 45 in five runs (three\*) | 12, 12, 12, 12, 14, 14, 24, 23\*, 28\*, 39\* |
| 24 joins on two edges, 400 ms | 23, and twice over 45\* | 8, 9, and 18 served after 45\* |
| 8 joins on one edge, 1.5 s | none served after 45\* | 20\* |
| 12 recoveries, 100 ms | 1.4 | 1.3 to 1.7, 1.9\* |
| 16 recoveries, 100 ms | 3.2 | 2.1 |
| 24 recoveries, 100 ms | 3.9, 4.1 | 2.9 |
| 24 recoveries, 20 ms and a sleep of 500 ms | 1.7, 1.8 | 1.6, 1.8 |
| 22 to 24 recoveries, only that sleep | 0.7 | 0.7 |

**Cost and limits.** The last creations of a herd that just fitted its timeout may now miss it, as among the 12 recoveries. A recovery or a cache hit waits behind earlier joins.
Creations that busy-wait are queued like those that compute. The creations' CPU time still lowers the capacity, so a part of a herd is refused and retries.

**Tests.** `RendererFactoryTest.cpu_bound_creations_do_not_all_share_one_core` and the three after it. It replaces an expected-failure test that abandoned its creations at once,
so that none would now run. It also lets the factory measure the costly creation first: if creations turn costly only later, the first simultaneous ones still all start.
`.known_issue_creations_that_become_cpu_bound_*` shows that, and `CreationOrder.known_issue_*` the recovery's wait.
