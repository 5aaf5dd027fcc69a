# The logic tier with expensive rules on separate machines

## Question

Do six voters apply every input of 100,000 players at 10 µs among 10 million entities, and do 99% of the updates arrive within 50 ms? If not, which load holds, and which
stage limits it? Every node runs the rules, which takes 5.4 cores, so 32 cores hold neither the six voters nor their learners. The smallest set that answers it has 17 machines
of eight cores: six voters, eight learners and three hosts of synthetic edges.

## Answer

No. No run held its load, not even 40,000 players. Each row is one run of `benchmarks/logic_scale.sh PROGRAM city --on-host` for 30 s, with six voters, 10 million entities and a query per input.
The machines were unselected virtual ones with a tunnelled network.

| Commit, learners | Players, added cost | Inputs applied / offered per second | Update p50 / p99 | Elections | Stolen time of the three worst hosts |
| --- | --- | --- | --- | --- | --- |
| 79ee90f, 8 | 100,000, 10 µs | 64,000 / 396,000 | 28 ms / 12.4 s | 1 | 54, 53, 38% |
| | 100,000, 8 µs | 161,000 / 403,000 | 39 ms / 7.0 s | 1 | 33, 19, 17% |
| | 40,000, 10 µs | 151,000 / 153,000 | 34 ms / 6.3 s | 0 | 39, 33, 27% |
| 58dc3da5, 10 | 100,000, 8 µs | 125,000 / 396,000 | 234 ms / 11.2 s | 0 | 36, 27, 25% |
| | 40,000, 8 µs | 123,000 / 155,000 | 330 ms / 2.8 s | 3 | 53, 53, 49% |

No node used over 3 of its 8 cores. The causes, from the nodes' counters and the code:

- **A node waits for every stalled thread.** A virtual core stalls for 10 to 40 ms several times per second. For the same 1,100 inputs per tick, a host with 3% stolen time took 3.5 ms, and one with 38% took 8.9 ms. Hosts above about 25% fell seconds behind.
  Taking over a stalled thread's task was not built: that thread may be inside the store, or later call `World`, which could then only throw through rules that need not expect it.
- **The leader limited everybody for those nodes.** In the first run, three of eight learners were over 250 ms behind, which put the time limit at its floor of 0.1. In the second and third, recurring short delays fit its floor of 0.4. Delays of under
  0.5 s now do not count while rules run on threads. In the last two runs the size limit stayed at its floor of 64 KiB instead. A lagging feed node and the leader's skipped ticks, 8 to 11% with the edges' own, can both cause that; we did not separate them.
- **The synthetic edges stayed on those nodes.** At first they never changed. At 58dc3da5 a driver thread knew only the nodes of its own edges, so 489 edges gathered on a learner that was 559 ticks behind. They now ping every node. The p99 of these
  runs is therefore not that of real edges. In the last two runs, the drivers did not keep up either.
- A step from no load needs about 20 s to raise the size limit beyond the leader's egress limit. The first three runs had a warm-up of 3 s.

The elections' causes were not traced.

## One machine

On 32 cores with at most 0.4% stolen time, with the drivers beside the nodes. Each row is one run of 12 to 15 s, with 10 µs of added cost.

| Case | Inputs applied / offered per second | Ticks per second | Update p50 / p99 | Inputs' time per tick |
| --- | --- | --- | --- | --- |
| `rules`: 40,000 players, three voters of nine threads, three runs | All 154,000 | 59.9 | 13.0 to 13.3 / **25.15, 25.2 and 25.6 ms** | 6.6 to 7.5 ms |
| `city`: 100,000, three voters of nine threads, 150 edges | 296,000 / 404,000 | 59.4 | 21 / 164 ms | 9.6 to 9.9 ms |
| `festival` at 160,000, one voter of 24 threads, 250 edges | 277,000 / 590,000 | 56.3 | 31 / 229 ms | 7.5 ms |
| `festival`: 250,000 with 2,700 handovers and 5,000 joins per second, the same | 175,000 / 916,000 | 40.9 | 32 ms / 3.4 s | 5.5 ms |

The largest load that has held is the first, which has no added entities. It misses its own limit of 25 ms by 1 to 2%, after 26.6 ms before. Its inputs would take 4 ms on nine threads that start at once, so waking them is the
likely remainder. In `city` the time limit deferred inputs, while the size limit was free. In `festival` the node used 4 to 6 cores, and its event loop skipped ticks, which held the size limit at 64 to 86 KiB. That loop sequences, commits the writes, writes
snapshots, waits for the feed and encodes subscriptions, of which 43 were missing at the end of the last run. A [later profile](logic-tier-profile.md) has the stages of these cases. In process, at the target's load, sequencing takes 7 ms and the serial part of apply 7 ms, so one event loop
cannot reach 250,000 players without dividing both.

Each of the 250 edges serves eight sites, since the sockets of 5,000 take about 22 cores on both sides together. The warm-up of `festival` was only 8 s.
