# A CPU-bound `create_renderer` delays a herd of joins by 30 s or more

**Found by** an independent tester (a model), as a lead.

**Symptom.** On real processes, 24 players joined an edge with one core within 2.4 s, and each creation took 400 ms of CPU time. Other processes shared that core, and up to 6% of
the CPU time was stolen. One run took 10 s. In three others, 14 to 24 players had no frame after 45 s.

**Cause.** All creations run at once on [their own threads](slow-renderer-creation.md), so all end late. Their clients time out and attach again, while the abandoned creations
keep running: one run admitted 144 instances. The creations' CPU time also counts as the cost of frames, which lowers the capacity to as few as 1.

**First attempt, undone.** The factory measured the creations' CPU time, and the estimator kept it out of the peak costs, which last 20 to 40 s. One run took 30 s, and in three others
6 to 16 players had no frame after 45 s. Excluding that time altogether was not built, since nothing else limits the number of creations.

**Second attempt, reverted.** A queue started creations in arrival order, and dropped those that were abandoned while they waited. A core took creations until their expected CPU
times totalled 500 ms. A creation counted while it was runnable, and at first also while it was blocked, since it may read files before it computes. One under 4 ms never counted.
With only one creation per core, busy processes had taken more of the CPU time: recoveries took up to 2.8 s instead of 1.4 s, in single runs on a saturated host.

Seconds until the last player's frame, on real processes with one core per edge. Other processes shared the cores, and up to 18% of the CPU time was stolen.
An asterisk marks a host with at most 2% idle time.

| Players and CPU time per creation | No queue | Queue |
|---|---|---|
| 24 joins on one edge, 400 ms | 37\*, and over 45 in five runs (three\*) | 12, 12, 12, 12, 14, 14, 24, 23\*, 28\*, 39\* |
| 24 joins on two edges, 400 ms | 23, and twice over 45\* | 8, 9, and 18 served after 45\* |
| 8 joins on one edge, 1.5 s | none served after 45\* | 20\* |
| 12 recoveries, 100 ms | 1.4 | 1.3 to 1.7, 1.9\* |
| 16 recoveries, 100 ms | 3.2 | 2.1 |
| 24 recoveries, 100 ms | 3.9, 4.1 | 2.9 |
| 24 recoveries, 20 ms and a sleep of 500 ms | 1.7, 1.8 | 1.6, 1.8 |
| 22 to 24 recoveries, only that sleep | 0.7 | 0.7 |

An independent tester (a model) then showed that the queue pushed recoveries over 2 s. Each batch began its blocking only after the previous batch had ended, and creations that
poll were queued like those that compute. Seconds until the last recovery on one core, with up to 35% of the CPU time stolen:

| Recoveries and load | No queue | Queue | Third attempt |
|---|---|---|---|
| 11, blocked for 450 ms, then 100 ms of CPU time | 1.77, 1.76 | 2.81, 2.82 | 1.92 |
| 24, blocked for 400 ms, then 48 ms | 1.80 | 4.41 | 1.77 |
| 7, blocked for 450 ms, then 100 ms | 1.32 | 1.78 | 1.42 |
| 24, polling for 500 ms | 0.68, 0.67 | 3.18, 3.18 | 0.67 |

**Third attempt, undone.** The queue applied only once the running creations that clients had abandoned totalled 1 s of CPU time per core, and until no creation waited or
occupied a core. The recoveries were in time again. But of the 24 joins, only 4, 5 and 14 had a frame after 45 s, in three simultaneous runs with 12% idle and 11% stolen CPU time.
Their clients were refused for lack of capacity. The likely cause is that the first, unlimited creations had already lowered it.

**Open.** All creations start at once. Not tried: the third attempt together with keeping the creations' CPU time out of the capacity.

**Test.** `RendererFactoryTest.known_issue_cpu_bound_creations_do_not_all_share_one_core`.
