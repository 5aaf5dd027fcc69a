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

## Prototypes on the second release

40,000 players, about 250 site changes per second, 70 s, 5 voters and 6 learners. Only rows of one machine set compare. Times
are in milliseconds. None of these runs was repeated.

| Machines | Build | Freeze p99 / p99.9 | Frozen | Missed | Tap p99 | Bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 173 of 2 to 8 cores | ff23b87 | 100 / 217 | | 2.0% | 902 | |
| | 7415513 | 533 / 1,333 | | 8.2% | 2,157 | 1,827 |
| 256 of 4 cores, 388 edges | ff23b87 | 50 / 67 | 13.5% | 0.48% | 146 | |
| | 7415513 | 67 / 133 | 11.7% | 0.055% | 200 | 1,557 |
| | With 3 workers per edge | 183 / 350 | 6.0% | 0.14% | 206 | 1,490 |
| | And 35 ms of handover lead | 117 / 350 | 4.7% | 0.078% | 202 | 1,603 |
| | 3 workers, blackouts of 26 to 88 ms | 150 / 333 | 6.7% | 0.20% | 212 | 1,570 |
| 211 of 4 cores | 536 servers, placed by traffic | 200 / 950 | 8.4% | 0.18% | 211 | 1,436 |
| | And a lateness flag, no parity on clean links, decoding when due | 83 / 433 | 10.2% | 0.21% | 153 | 833 |
| | And 20 ms more slack | 100 / 567 | 2.8% | 0.059% | 139 | 793 |
| | And less load on slow machines, twice | 0 / 67, 17 / 183 | 0.86%, 1.10% | 0.027%, 0.032% | 139, 144 | 790, 815 |
| | With the event and six faults | 1,167 / 2,567 | 25% | 3.1% | 6,337 | 1,214 |

They showed five limits: a site outgrows a machine, placement ignored the network, slack shrank on longer paths, a few machines
are slow, and the event floods the feed.

## Several servers per site, on three sets of machines

4 cores each, 5 voters and 12 learners on their own machines, 732 to 783 servers. The first set ran 72 s and the second 120 s.
The third ran 120 s too. A further start of 230 machines failed.

The harness is milder than that of the runs above. A load generator's lag no longer delays a frame's arrival, up to 2 ms of
bundling count toward the emulated downlink, and decoding happens at the refresh.

| Set, build | Scenario | District hosts | Handovers/s | Freeze p99 / p99.9 | Frozen | Missed | Tap p99 | Frames between hosts | Main cause |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1, fbf6cc8 | Rush hour | 192 | 540 | 50 / 1,150 | 2.74% | 0.111% | 191 | 47% | Nodes started at time 0; one generator thread |
| | Faults | 192 | 679 | 150 / 383 | 26.35% | 2.246% | 4,138 | 27% | After the tier's restart, 440 servers took themselves for slow |
| | Rush hour | 192 | 528 | 0 / 50 | 0.57% | 0.021% | 189 | 25% | Stalls of hosts raised the lead without limit |
| 2, e4557b5 | Faults | 185 | 597 | 183 / 450 | 21.14% | 0.614% | 4,272 | 40% | Hosts out of CPU; 6,035 evacuations |
| | Event | 185 | 554 | 133 / 450 | 12.64% | 0.413% | 212 | 36% | The same; 4,352 evacuations |
| | Rush hour, equal weights | 205 | 272 | 33 / 367 | 2.03% | 0.041% | 172 | 22% | Hosts with bursts of over 40% stolen time |
| | Rush hour | 185 | 270 | 17 / 200 | 1.22% | 0.055% | 148 | 21% | One host, 41% stolen, had a third |
| 2, with one load | Faults | 185 | 292 | 117 / 183 | 5.96% | 0.104% | 3,976 | 23% | 1,825 evacuations; 3,210 ungated switches after the restart |
| | Rush hour | 185 | 271 | 50 / 350 | 2.25% | 0.058% | 141 | 20% | Three hosts, 19 to 36% stolen |
| 3, 6f14e2a | Rush hour, weighted | 205 | 270 | 50 / 283, 17 / 167, 0 / 50 | 2.14%, 1.23%, 0.34% | 0.069%, 0.021%, 0.017% | 135 to 145 | 20% | One to three hosts |
| | Rush hour, equal weights | 227 | 270 | 33 / 200, 0 / 67 without one host | 2.29%, 0.56% | 0.140%, 0.015% | 138 | 21% | The same |
| | Event, weighted and equal, each without one host | 205, 227 | 270 | 50 / 150, 0 / 33 | 3.84%, 0.55% | 0.095%, 0.031% | 215, 137 | | Saturated learners |
| | Faults, equal weights | 227 | 283 | 67 / 400 | 4.37% | 0.130% | 4,164 | 23% | Five hosts; too little slack for blackouts |

The runs with the event or faults also broke the recovery promise for 3 to 57 gaps, and those of the second set left inputs of 1
to 30 players unacknowledged.

**The workload changed.** The generator's default of 0.013 handovers per player and second is twice the city's 250. At that
rate the second set ran out of CPU, so later runs use `--handovers-per-s 250`. The higher rate has not been shown to pass.

### Placement

A tunnel took about 0.8 of a host's 4 cores for about 105 remote streams, so one end of a remote stream costs about 2.5 sessions.
Bundles held about one datagram, since few players share a pair of hosts.

| Design | Result |
| --- | --- |
| Players on random hosts, through an error in the forecast | 8 machines: 84% of the frames remote, 300 Mbit/s per host, 64 of 669 handovers frozen |
| Players on the host of their first candidate | 8 machines: 20% remote, 70 Mbit/s, 0 of 680 frozen |
| Servers balanced by sessions, players by squared CPU and traffic | City: traffic per host 54 Mbit/s at the median, 85 at p90 |
| One load that includes remote streams, to the eighth power | City: 55 and 78. Kept. Stolen time hid any gain in the freeze. |

### Weights

| Measure | Correlation |
| --- | --- |
| A light loop's speed and late wake-ups, 10 s | −0.05 with a host's late frames |
| A loop at 60% load on all hosts at once, with stolen time | 0.00 with its stolen time in the city |
| Stolen time in the previous run. Kept. | 0.41 to 0.77 with the next run's, and 0.32 to 0.38 with its late frames |

Weights have not been shown to help. Bad hosts change within minutes, and omitting a tenth loads the others more. A priority equal
to the tunnel's, on half of the hosts, changed nothing.

### Other trials

- **Evacuation** from a host that is slow as a whole makes it slower: its players' streams move from loopback to the tunnel. Each
  such handover also counts as frozen. Raising the threshold cut them to 3 to 387 per rush hour.
- **A kill that waits for 12 overlaps** worked at 5,000 players, but at 250 handovers per second no server reached the count. The
  kills now come at the peak, when the city has about 130 overlaps by its rate. 11 of them involved a killed server.
- **Waiting for every learner** for 10 s after a cold restart cut the ungated switches from 3,210 to 0, in one run each, on
  different sets. In the third set's run, the leader's power was cut at 102 s instead of at the peak.

## From p99 50 ms to 0

We had blamed stolen time, and planned to give players hosts of their own. That was mostly wrong. A real-time probe on each virtual
CPU of 29 loaded machines showed that the hypervisor stalls single CPUs independently, mostly for 4 to 16 ms and never for over
42 ms, even at 26 to 33% stolen time. A host without any stall of 16 ms had the most frozen handovers: it was 76% busy on
average, and saturated whenever a tram arrived. In four of five earlier runs, hosts whose busy and stolen time summed to under 50%
froze at most 0.5% of their servers' handovers, and the others 1 to 4%. The tunnel takes about 70 µs to send a packet and as long to
receive one, whatever its size.

**Placement** now models bundles. Servers of a site run in groups on one host, and players who visit the same groups form a cohort.
5,000 players on 25 hosts for 120 s, one run each on the same machines, with the product unchanged:

| Placement | Generator threads | Packets per second and host, modelled for the city | Busy, median / maximum | Most stolen | Frozen |
| --- | --- | --- | --- | --- | --- |
| Each player alone | 2 | About 4,500 | 53 / 76% | 26% | 2.75% |
| Cohorts, single servers | 1 | 1,660 | 50 / 73% | 40% | 5.68% |
| Cohorts, pairs | 1 | 1,130 | 40 / 52% | 14% | 0.04% |
| **Cohorts, pairs** | 2 | | 39 / 55% | 19% | 0.04% |
| Cohorts, triples | 1 | 900 | 41 / 69% | 12% | 0.13% |

The worst host decides the last column, so the busy share is the better evidence. Pairs also keep a larger site on several hosts.
Hedging each wake-up over two CPUs was not built, since [more slack](stable-playout.md) covers those stalls.

The city then ran with this placement, that slack, [arrivals steered by lateness](slow-servers.md), [cheaper frames](edge-speed.md)
and 231 district hosts at once, so their shares of the gain there are not known. [The benchmarks](../docs/benchmarks.md#the-connected-city)
list every run. Equal weights sufficed, so the weights by speed have not been tried in a city. Speed correlates at 0.35 to 0.74 between runs.

| Miss | Cause | Remedy |
| --- | --- | --- |
| Set 1: 108 and 142 joins took over 2 s with the crowd | Very likely first use of huge pages, which takes 8 ms each on these machines | They are mapped before a node listens. Join p99 396 to 114 ms on 42 machines, 1,412 to 130 in the city. |
| Set 1: recovery p99 417 ms | An attach that was lost with the leader waited for its periodic repetition | It is repeated when the feed resumes: 350 and 367 ms |
| Set 2: the tier's restart caused 591 ungated switches in one run, and 1 in the other | Feeds resumed, and lagged again during the drain | [Every feed node limits the drain, and clients wait longer](tier-restart.md): 27 and 2 in set 3, where the guard allows 28 |

### What remains

- A host that loses over 30% of its CPU time for long still freezes its own simulated players.
- Most other frozen handovers were on one link between two hosts. It carries at most 96 streams, or about 45 Mbit/s, but rose to
  167 and 213 Mbit/s, where a link drops packets. We infer that each session answers the shared loss with parity and resends.
- The recovery figure also counts several thousand short gaps on the servers with limited CPU time, so its maximum says more than its p99.
- During a restart's drain, a voter still sends up to 305 Mbit/s for a second, probably to learners whose relays are replaying.
