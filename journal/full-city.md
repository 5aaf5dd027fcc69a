# The whole city on separate machines

## Problem

A simulated player and its share of an edge take about 55 µs per frame, so 40,000 players need about 130 cores, and one
machine cannot hold them. The machines were 8-core and 4-core virtual machines on shared hosts, joined by user-space
tunnels. Every run is listed here; [the benchmarks](../docs/benchmarks.md) have the current ones.

## The network between the machines

A stream is 360 packets and 2.3 Mbit per second. Pairs of machines exchanged UDP for 8 s, 50 pairs at once:

| Rate each way | Loss | Round trip, p99 |
| --- | --- | --- |
| 80 Mbit/s | None | 2 to 11 ms |
| 240 Mbit/s | None in 19 of 20 pairs | 2 to 55 ms |
| 500 Mbit/s | Up to 66%, in 12 of 19 pairs | 5 to 134 ms |

So a machine can carry about 100 streams for players on other machines.

| Placement and scenario | Freeze p99 | Missed refreshes | Cause |
| --- | --- | --- | --- |
| 8,000 players, Melbourne, 1,000 per machine | 133 ms | 0.16% | Slow machines at 86% CPU; first use of their memory |
| 4,800 players, 600 per machine | 0, also at p99.9 | 0.008% | |
| 40,000 with the event, Melbourne, 64 machines, districts by bisection, relay | 83 ms | 0.38% | Tunnels; three machines with 3 cores stolen; one with 1,246 players |
| The same on 70 chosen machines, with the busiest relieved | 83 ms | 0.22% | Tunnels |

The last two rows lack the results of 18 and 14 machines, which were the worst ones and too large to copy, so their true
figures are worse. Misses were fewest in the middle of the run, when riders are nearest to the district that hosts them.

- **The relay** (`run --relay`) was our first answer, on the wrong guess that the packet rate was the limit. It cut the
  packets between hosts by about ten times, and the bytes then bound. We did not measure its own gain on the freeze.
- **Placement** now joins the sites that exchange the most players, instead of bisecting by position.
- **Suburbs** (`scenario generate --suburbs`) keep every tram inside one district. Players, sites and the event are as
  required, and there are twice the required handovers. A handover between machines is then rare, except around the
  event and after faults. One connected city of this size has **not** been shown to keep the freeze limit.

## 40,000 players in 64 suburbs

125 s, 300 edges, 5 voters and 10 learners on their own machines, an event of 5,000, 508 to 519 handovers per second.
Before each group we measured every machine's stolen CPU time for 12 s and left out the worst.

| Group | Seed | Freeze p99 / p99.9 | Missed | Predicted | Tap p99 | Machines with over 5,000 misses |
| --- | --- | --- | --- | --- | --- | --- |
| First | 1 | 0 / 50 ms | 0.033% | 0.41% | 110 ms | 1, with 1.8 cores stolen |
| First | 2 | 67 / 183 ms | 0.30% | 0.49% | 125 ms | 5; the worst had 4.1 cores stolen |
| First | 3 | 17 / 133 ms | 0.13% | 0.30% | 112 ms | 5 |
| First, faults | 1 | 50 / 133 ms | 0.18% | 0.72% | 123 ms | 4; the worst had 4.1 cores stolen |
| Second | 1 | 17 / 83 ms | 0.041% | 0.49% | 114 ms | 3; the worst had 1.2 cores stolen |
| Second | 2 | 0 / 33 ms | 0.006% | 0.07% | 108 ms | None |
| Second | 3 | 0 / 50 ms | 0.017% | 0.34% | 109 ms | 2, both carrying other machines' streams |
| Second, faults | 1 | 17 / 67 ms | 0.090% | 0.11% | 110 ms | 4, and the bug below |
| Third, faults without a leader cut | 1 | 0 / 17 ms | 0.012% | 0.39% | 110 ms | Not examined |
| Third, faults | 1 | 0 / 150 ms | 0.064% | 0.78% | 119 ms | 4 |

One machine of 76 holds 1.3% of the handovers, so a single stalling machine decides the p99.

**A bug that only this run found.** When a whole district was cut off from the logic tier, 526 players had no frame for
5.8 s, until the partition healed. Their four nearest sites were all stale, which the client took for a logic outage.
The simulator's cities were too small to show it. The client now also probes two distant sites, and the same partition
costs at most 1.08 s.

**Snapshots cause most predicted frames.** Every 30 s the leader's snapshot makes about 5 ticks predicted for everyone,
and each feed node's for its own edges. Serializing takes 5 to 9 ms in a benchmark; we suspect page faults for the rest
and have not confirmed it. An incremental snapshot is the next step.

## 100,000 players

750 edges on 190 machines, 160 suburbs, 5 voters and 10 learners, an event of 15,000 from 16 s on.

Until the event, it missed about 1,000 of 6 million refreshes per second, with 1 to 7% predicted frames in most seconds. When the
event began, commits slowed to between 0.1 and 1.3 s, leaders changed repeatedly, and the tier did not recover before
the end: 71% of refreshes were missed. The recovery, acknowledgement and freeze promises failed, and those on order, the gate and capacity held. The results of
12 machines were not copied.

An entry is then 230 KB, so a leader sends 110 Mbit/s to each of 14 peers, 1.5 Gbit/s in all, three times what a tunnel
carried. On loopback the same input rate commits in 2.6 ms. We infer that the leader's bandwidth was the limit, and did
not confirm it by a second run. The design changes that follow are learners that replicate from followers,
compressed entries, and a leader that sheds inputs when its commits slow down, so that overload does not feed itself.

The leader's bandwidth was [confirmed later on one machine](logic-tier-speed.md), where those three changes were made.
The full run was not repeated.

## One connected city

Measured before the playout controller and `inter` existed, and not repeated: 40,000 players on Melbourne's trams, 300
sites and about 245 handovers per second for 60 s, on 173 virtual machines with none left out. The variants were throwaway
patches, with frames subsampled to 64x36 and a fixed extra lead. The freeze window started at the request.

| Variant | Freeze p99 | Freeze p99.9 | Missed refreshes | Tap latency p99 |
| --- | --- | --- | --- | --- |
| ff23b87, two runs | 50, 50 ms | 150, 83 ms | 0.24%, 0.16% | 113, 117 ms |
| Small frames | 33 ms | 83 ms | 0.09% | 110 ms |
| 30 ms more lead | 67 ms | 117 ms | 0.12% | 144 ms |
| Small frames, one parity shard, 12 ms more lead | 83 ms | 200 ms | 0.16% | 129 ms |
| Small frames, one parity shard, 30 ms more lead, two runs | 0, 0 | 117, 83 ms | 0.02%, 0.02% | 134, 137 ms |

Neither fewer bytes nor more lead sufficed alone.
