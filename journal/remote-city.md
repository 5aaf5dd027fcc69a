# The city with every frame remote

## Problem

[The connected city](full-city.md) kept three quarters of its frames on loopback. A study of 5,000 players with a crowd of 1,500, on 42 virtual
machines of four cores, moved every frame onto the network. We did not repeat these runs of the released builds:

| Build | Remote frames | Freeze p99, ms | Frozen handovers | Missed | Pose age p50 / p99, ms | Predicted | Worst host's stolen CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25d9a97 | 18% | 0 | 2 of 1,482 | 0.03% | 36 / 136 | 27% | 23% |
| 25d9a97 | 18% | 0 | 15 of 1,527 | 0.05% | 36 / 136 | 28% | 36% |
| 25d9a97 | 100% | 0 | 11 of 1,478 | 0.08% | 69 / 136 | 94% | 27% |
| 25d9a97 | 100% | 350 | 274 of 1,735 | 0.49% | 69 / 169 | 95% | 56% |
| fff7454 | 100% | 233 | 57 of 1,492 | 1.53% | 69 / 286 | 95% | 55% |
| fff7454 | 100% | 250 | 226 of 1,532 | 0.45% | 69 / 152 | 93% | 40% |

## Questions that need several machines

One machine has no network between its hosts, and its processes do not stall independently.

1. With evacuation, hedged recovery and second renderings, does that crowd keep a p99 freeze of 0 and the guards for real conditions, three
   times in a row? If not, which stage is late? At about 300 sessions or players for four cores, that takes 40 machines.
2. The first runs found backlogs on hosts whose tunnel and relay take a third of the cores. With the fixes for them and eight cores per machine, do the backlogs end?

## Placement

The study made frames remote by giving `edge` hosts a weight that covered all servers. The host list now has the role `player`, and `edge` hosts
share all servers if there is no `district` host. Each pair of hosts costs up to 500 bundles per second each way, so a cohort is also offered the
hosts that already hold players of its servers' hosts.

## First runs: 40 machines of four cores

Each run is `scenario generate crowd-event --players 5000 --event-players 1500 --duration 60 --players-per-server 90 --logic-learners 2` with
`--relay`, on virtual machines with AMD EPYC processors whose traffic passes through user-space tunnels. The first two have the generator's own rate of
74 handovers per second, and 6, 18 and 16 hosts for logic, edges and players. The others have `--handovers-per-s 31`, the city's rate, which gives 40 to 49 with the
crowd's walk, and 4, 21 and 15 hosts. Times are in milliseconds.

| Build, seed | Freeze p99 | Frozen handovers | Missed | Ungated switches | Overdue | Tap p99 | Pose age p50 / p99 | Bytes | Sessions per edge core | Most stolen, hosts over 30% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e467cee, 301 | 217 | 1,321 of 4,116 | 2.83% | 699 | 9.9% | 467 | 52 / 219 | 1,482 | 246 | 58%, 6 |
| e467cee, 302 | 167 | 839 of 4,025 | 2.31% | 815 | 6.2% | 358 | 52 / 219 | 1,420 | 252 | 56%, 5 |
| e467cee, 311 | 150 | 343 of 2,393 | 0.805% | 1,096 | 11.8% | 221 | 52 / 152 | 1,298 | 260 | 60%, 2 |
| 25d9a97, 311 | 133 | 186 of 2,189 | 1.03% | 6 | 0.9% | 271 | 69 / 219 | 948 | 348 | 49%, 6 |
| e467cee, 312, with `--history` | 233 | 750 of 2,840 | 2.26% | 975 | 16.8% | 399 | 52 / 252 | 1,343 | 254 | 58%, 10 |

All five broke the freeze promise and kept the others. **The new build was worse than the release** on its edges: 57,000 missed refreshes had a late edge against 12,000, and 21,000 a silent one against
4,000. Three quarters of the release's misses belonged to one starved host with players.

We first blamed long stalls of the virtual CPUs. In the last run, a real-time thread on each of the 160 recorded 7 stalls of 80 ms or more, but the players had 18,000 gaps of over 100 ms, and in
85% of them neither host had a stall of 40 ms. The gaps hit all edges of one host toward all player hosts at once, for 100 to 300 ms. So they are backlogs on a host that is briefly saturated:

- The tunnel takes about one of the four cores, and the relay's one thread a third of another, at the edges' priority. It now has real-time priority and reports its longest wait.
- Second renderings added 50% to the frames. Each edge saw idle workers, and not that five edges shared the host.
- Retransmissions doubled, and 8,600 hedges created instances just then.

## Eight cores per machine

Edges now state their pauses, clients outwait a source that is known to stall, and second renderings back off. The workload is the same, at the city's rate. The first two runs are on one set of 40 machines,
and the others on one set of 42, in this order. *Weighted* runs use `benchmarks/host_weights.py` on the run before them, which left three machines empty.

| Build, seed | Freeze p99 | Frozen handovers | Missed | Ungated switches | Overdue | Tap p99 | Pose age p50 / p99 | Bytes | Sessions per edge core | Most stolen, hosts over 30% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 81d31e98, 311 | 1083 | 458 of 2,183 | 4.07% | 151 | 9.2% | 767 | 52 / 352 | 1,315 | 249 | 68%, 7 |
| 81d31e98, 312, with `--history` | 400 | 427 of 2,362 | 2.71% | 493 | 5.7% | 441 | 52 / 286 | 1,298 | 271 | 65%, 5 |
| dd4c89a3, 311 | 333 | 160 of 2,229 | 0.647% | 53 | 3.0% | 205 | 52 / 219 | 1,122 | 263 | 55%, 3 |
| dd4c89a3, 311, weighted | 33 | 57 of 2,220 | 0.131% | 0 | 0.0% | 197 | 52 / 136 | 1,119 | 269 | 35%, 1 |
| dd4c89a3, 312, weighted | 67 | 46 of 2,176 | 0.0976% | 4 | 2.0% | 185 | 52 / 136 | 1,191 | 274 | 28%, 0 |
| dd4c89a3, 313, weighted | 17 | 24 of 2,373 | 0.208% | 1 | 0.7% | 191 | 52 / 136 | 1,138 | 285 | 44%, 2 |

**All six broke the freeze promise.** The first two also broke others: one host with players lost two thirds of its CPU time, its load generator suspended players, and gaps lasted up to 37 s.

- **More cores did not help**, which was our wrong guess. The hosts were a quarter busy, and lost as much CPU time as before.
- **The relay was the largest backlog.** Its new figure showed that its one thread, even at real-time priority, held frames for 100 to 690 ms on half of the edges' hosts. With four threads, 2 of 21 hosts exceeded 100 ms in the next run,
  and the misses of late edges fell from 122,000 to 19,000. The machines and the edge's speed changed too, so the gain is not the relay's alone. It also handicapped the first runs, the release's included.
- **A starved host of players cannot be helped.** One had 82% of the misses of the third run. `host_weights.py` used to give players the worst hosts, and now gives them the best after the logic nodes'.
- In the weighted runs, 55 to 66% of the misses had a late edge, on hosts that lost 11 to 44% of their CPU time, and nobody evacuated those: their pauses are too short to count as stalls. The relay still held frames for over 100 ms on two or three hosts per run.
  Second renderings are still 34 to 42% of the displayed frames, and an edge needs 60 µs per frame there.

The two weighted runs with a host over 30% are judged as starved servers. Seed 311 meets the limit of 0.15% missed, but not that of 0.05% from 3 s on; seed 313 meets neither. Seed 312 had no such host, and misses the ordinary guards.
The city of 40,000 was not run, since it is to follow three passing runs of the crowd.

Next: evacuate a server whose frames are late at its clients for seconds, whatever the length of its pauses; find why taps take 190 ms against a budget of 149; and stop second renderings while a shared path is late.

## Further questions

3. Where does the time go in the city of 40,000 with every frame remote: in which stage, on which machines, and why on those? It needs about 280 cores for
   edges and players, and 22 Gbit/s at about 240 Mbit/s per machine, so 256 machines of six cores. These runs measure the system. They do not replace the three passing runs of the crowd.
4. Players now leave a server with many short stalls, and each such move is a handover that can freeze. On hosts that really lose CPU time, does that lower the missed refreshes, and what
   does it do to the freeze? The crowd on 42 machines of eight cores answers it, alternating with the earlier build.

[The time budget](time-budget.md) answers the third.

## Leaving starved servers

*New* is e6bce1fe with [that change](evacuation.md) and with edges that wait for a late input. The runs are in this order, on one set of machines, weighted by the first, which left three empty.

| Build, seed | Freeze p99 | Frozen handovers | Missed | Ungated switches | Overdue | Tap p99 | Pose age p50 / p99 | Bytes | Sessions per edge core | Most stolen, hosts over 30% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| New, 321, equal weights | 83 | 215 of 2,207 | 0.412% | 2 | 6.8% | 225 | 52 / 186 | 1,186 | 281 | 62%, 6 |
| e6bce1fe, 321 | 50 | 134 of 2,048 | 0.147% | 38 | 0.1% | 203 | 52 / 152 | 1,064 | 256 | 52%, 7 |
| New, 321 | 33 | 49 of 2,121 | 0.109% | 6 | 0.0% | 149 | 52 / 136 | 1,094 | 273 | 54%, 3 |
| New, 322 | 50 | 51 of 2,391 | 0.0627% | 20 | 0.6% | 149 | 52 / 136 | 1,067 | 274 | 48%, 4 |
| e6bce1fe, 322 | 0 | 15 of 2,415 | 0.0555% | 9 | 1.8% | 223 | 52 / 136 | 1,134 | 281 | 59%, 2 |
| e6bce1fe, 323 | 50 | 56 of 1,861 | 0.159% | 11 | 5.8% | 220 | 52 / 136 | 1,145 | 259 | 52%, 5 |
| New, 323 | 33 | 47 of 2,031 | 0.107% | 68 | 2.1% | 149 | 52 / 136 | 1,050 | 273 | 55%, 6 |

**Six of the seven broke the freeze promise.** Every run had hosts that lost about half of their CPU time, so they count as runs with starved servers, whose limit is 0.15% missed. The new build met that in its three weighted runs, and
the earlier one in two. We did not trace the limit of 0.05% from 3 s on.

- **Taps now meet their guard**: 149 ms instead of 203 to 223. This is the one clear gain.
- Missed refreshes fell from 0.12% to 0.09% on average, and frozen handovers from 205 to 147. Both differences are within the scatter between runs.
- Only 0 to 85 handovers per run left a slow source. Most hosts here stall, so few have a much better neighbor.
- Ungated switches rose from 58 to 94, and 33 frozen handovers had a silent edge against none. The shorter silence timeout probably causes both.

## The city on the final code

The question for 256 machines of six cores: after those changes, where does the time go, and does the city keep its promises in two rush hours and in two runs with the event and the faults?
The crowd has not passed three times, so these runs show the distance to the goal.

This set of machines was much worse than the first: the median host lost 11 to 14% of its CPU time instead of 5%. The first run gave the weights, which left 23 machines empty. The first three runs were so far behind the earlier set
that we replaced the second pair of long runs by a comparison with the earlier build on these machines. The runs are in this order.

| Build, scenario, seed | Freeze p99 | Frozen handovers | Missed | Ungated switches | Overdue | Tap p99 | Pose age p50 / p99 | Bytes | Sessions per edge core | Most stolen, hosts over 30% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| ef0c3495, 60 s, 501, equal weights | 367 | 1,905 of 12,602 | 1.52% | 478 | 14.3% | 524 | 52 / 252 | 1,157 | 286 | 72%, 37 |
| ef0c3495, 120 s, 502 | 233 | 5,726 of 36,324 | 0.539% | 1428 | 12.8% | 230 | 102 / 152 | 1,047 | 289 | 52%, 26 |
| ef0c3495, 120 s with the event and faults, 502 | 217 | 6,070 of 37,289 | 0.637% | 2367 | 12.7% | 2036 | 136 / 169 | 1,143 | 280 | 56%, 22 |
| e6bce1fe, 60 s, 501 | 250 | 1,349 of 12,023 | 0.999% | 366 | 7.6% | 312 | 136 / 186 | 979 | 295 | 66%, 34 |
| ef0c3495, the same | 417 | 2,867 of 14,949 | 0.764% | 267 | 13.2% | 265 | 136 / 186 | 1,030 | 287 | 65%, 42 |
| ef0c3495, the same | 200 | 1,681 of 13,518 | 0.499% | 254 | 9.6% | 212 | 86 / 136 | 1,036 | 296 | 64%, 34 |
| e6bce1fe, the same | 183 | 1,307 of 12,162 | 0.633% | 421 | 6.7% | 377 | 136 / 152 | 1,017 | 299 | 62%, 31 |

**All seven broke the freeze promise.** In the first, second and fourth, starved load generators suspended players, which also broke the promises on history and recovery. In the first, 91 players had an input without an acknowledgement; we
did not check that all were among the suspended. In the run with faults, one join took 2.5 s, and the gaps of edge faults were 700 ms at p99. With late decodes, the two long runs had a p99 freeze of 400 and 650 ms.

**Leaving starved servers is a trade-off at this size.** Against the earlier build, the last four runs give:

| Mean of two runs | e6bce1fe | ef0c3495 |
| --- | --- | --- |
| Missed refreshes | 0.82% | 0.63% |
| Of those with a late edge, thousands | 432 | 333 |
| Ungated switches | 394 | 261 |
| Tap p99, ms | 345 | 239 |
| Handovers from a slow source | 482 | 1,740 |
| Frozen handovers | 11% | **16%** |
| Overdue | 7% | **11%** |

A player who leaves a freezing server nearly always freezes in that handover's window, so the move raises the handover freeze while it lowers the player's own freezes. We kept it, because players notice the latter. Two runs
each do not resolve the missed refreshes: the ranges overlap. No run had only this change.
