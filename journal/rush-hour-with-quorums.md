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

## The preset `faults`

`scenario generate faults --seed 4701` has 2,000 players, four voters and 15 faults in 125 s. These are all its runs on real processes, on 16 cores beside builds and tests.

| Commit | Stolen CPU time | Promises | Freeze p99, ms | Frozen handovers | Longest gap of an edge fault, ms |
| --- | --- | --- | --- | --- | --- |
| e6bce1fe | 52% | **Broke freeze, recovery, inputs and history,** by both checkers | 4,150 | 6,686 of 7,040 | 66,583 |
| e6bce1fe | 7% | **Broke freeze,** by both checkers | 17 | 61 of 4,225 | 367 |
| 09c43c4c | 1% | Held, by both checkers | 0 | 5 of 4,322 | 350 |
| ef0c3495 | 2% | Held, by both checkers | 0 | 28 of 4,463 | 450 |

In the second run, 55 handovers froze between 63.5 and 64.7 s, when several edges and the load generator were late at once. That was just after a voter's restart on an old disk, and did
not recur, so we infer a stall of the machine. No change addressed it.

`simulate --scenario` of e6bce1fe reports a p99 freeze of 283 ms, since it does not count `limit_cpu` as an edge's fault, as `run` does. The second checker found that every promise held in its history.
