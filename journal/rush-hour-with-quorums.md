# The rush hour with quorums and pooled renderers

The question was whether the new quorums, encoding and frame pipeline keep the promises, and what they cost. These are all runs, in order, on real
processes on one 32-core virtual machine. Each is `scenario generate rush-hour --players 2000`, with `--history`.

- *Clean:* seed 9101, 30 s, four voters.
- *Faults:* seed 9102, 60 s, with a fault of 3 s every 6 s from 8 s on. They kill a source, kill the leader, pause a destination, isolate a follower,
  isolate a source, pause the leader, kill a destination and isolate the leader.

| Run | Commit | Stolen CPU time | Promises | Freeze p99, ms | Frozen handovers | Tap p99, ms | Recovery p99, ms | Sessions per edge core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Faults, beside builds and tests | c5b5fae | 27.3% | **Broke freeze, recovery and history** | 783 | 451 of 2,159 | 723 | 1,333 | 396 |
| Clean | 3e50c87 | 21.0% | **Broke freeze** | 117 | 17 of 663 | 204 | | 398 |
| Clean | 25d9a97 | 1.9% | Held | 0 | 0 of 711 | 96 | | 514 |
| Faults | 3e50c87 | 34.0% | **Broke freeze** | 17 | 31 of 1,674 | 193 | 233 | 356 |
| Clean | 25d9a97 | 0.9% | Held | 0 | 0 of 709 | 95 | | 523 |
| Clean | 3e50c87 | 2.6% | Held | 0 | 0 of 711 | 95 | | 491 |
| Clean | 25d9a97 | 2.5% | Held | 0 | 0 of 705 | 96 | | 504 |
| Clean | 3e50c87 | 1.5% | Held | 0 | 0 of 711 | 95 | | 502 |
| Faults | 3e50c87 | 1.6% | Held | 0 | 1 of 2,312 | 102 | 233 | 478 |
| Faults, six voters | 3e50c87 | 0.2% | Held | 0 | 1 of 2,304 | 116 | 217 | 597 |

No run broke the promises on inputs or on the order of frames. The clean runs that held also met every guard. A second implementation of the checker
read the last three runs and agreed.

- **Tap latency** is unchanged with four voters on loopback. Voters in separate zones were measured only [in virtual time](quorums.md).
- **Sessions per edge core** are about 3% lower, which is within the scatter of identical runs.
- **All three failures had over 20% of stolen CPU time,** and all three were runs of the new code. No run of 25d9a97 met such a period, so these runs do not show
  that it would have failed too. An earlier guess was that the new code provokes the stolen time; its four later runs had at most 2.6%.

## After hedged recoveries, second renderings and the CPU controller

`rush-hour --players 2000 --duration 25` with the seeds 921 to 923, alternating with 25d9a97 on 32 cores that waited under 0.1% of the time for their host.
All six runs kept every promise, and none of their handovers froze.

| | 25d9a97 | dc09db0 |
| --- | --- | --- |
| Sessions per edge core | 470, 483, 440 | **456, 410, 434** |
| Tap latency p99, ms | 94, 95, 95 | 94, 96, 96 |
| Bytes per frame | 858, 865, 865 | 865, 874, 871 |

The cost of about 8% is untraced.
