# The logic tier at 100,000 players

## Problem

With 5 voters and 12 learners on machines of 4 cores, 99% of the updates must reach 1,750 edges within 50 ms. They took 3.1 s with a
crowd of 12,500. The leader sent 267 Mbit/s, and each learner's only thread was 77 to 93% busy.

## Roofline

The load is 404,000 inputs per second, or 6,750 per tick, and a learner has 146 edges.

| Resource | Floor | Before |
| --- | --- | --- |
| The leader's link | Four copies of the payloads: 103 Mbit/s | 274 Mbit/s |
| Applying a tick | [About 1.5 ms](logic-tier-speed.md#roofline) | 3.6 to 5.2 ms |
| A learner's sockets | 146 writes and about 250 reads per tick, at an assumed 5 µs: 2 ms | 5 to 7 ms |
| Building its updates | About 20,000 edits and 3,500 changed entities, at an assumed 10 and 100 ns: 0.6 ms | 3.0 to 4.1 ms |

## Changes

`feed_benchmark` scattered by 25% between runs on a shared machine, but the ratio of two stages within a run only by 5%. The gains
of the stages are therefore relative to the unchanged sequencing stage.

| Change, alone | Gain | Kept |
| --- | --- | --- |
| [Indexed inputs](indexed-inputs.md) | The leader sends 147 Mbit/s. | Yes |
| Edge sockets on a second thread | With 152 edges and 8,400 players under `perf`, the main thread went from 76 to 32% busy. Both together take 95%. | Yes |
| Cancelled timers stay in their queue | Apply −18% | Yes |
| The cells' id lists change in prefetched batches | Apply −15% | Yes |
| Updates without a crowd leave before the crowd is encoded | Not measured alone | Yes |
| Unsorted id lists with lazy removal | Apply −2% | No |
| A bit set per tile to select a view's rows | None: building the sets cost what they saved. | No |
| Huge pages for the whole heap | None | No |
| Each learner gets a strip of the city and one of the crowd's sites | Feed −12%, and 10% more bytes on the measured node | No: a learner's stall would also hit whole districts. |

An edge's connection moves to the socket thread after its hello, so peers share no queue with edges. That thread hands its messages over
at most once per millisecond, and stops reading at 1 MiB. Its first version then waited for a delivery that only its own timer would have
requested. A restart under load found that deadlock.

We did not split the building of updates over threads. Shards of edges would each process the crowd's changes again, and shards of cells need
three or four barriers per tick on cores that the tunnel shares.

## Snapshots

With 40,000 players, one voter and one learner on four cores, updates took 8.8 / 11.7 / 14.2 ms (median, p99, maximum) without snapshots. With one
every 450 entries, they took 8.2 / 12.1 / 18.9 ms. Each is one run of 30 s. So a snapshot delays about one tick, by 5 ms.

## Separate machines

`benchmark logic --load 2.5 --crowd 15000 --players-per-server 56 --learners 12` for 60 s on 40 machines, one run each, with a snapshot
every 900 entries:

| Build | Inputs applied | Updates, p50 / p99 | Slowest learner's main thread, running and waiting for a core |
| --- | --- | --- | --- |
| Indexed inputs and the socket thread | All | 28 / 150 ms | 79 and 15% |
| Also the other kept changes | All, with 7% of the sessions deferred on average | 24 / 86 ms | 74 and 17% |
| The same without huge pages | All | 25 / 95 ms | 74 and 19% |
| A later build, with the logic nodes on the 17 best of 42 machines | All | 18 / 41 ms | 61 and 16% |
| The same again | All | 18 / 40 ms | 68 and 16% |

**The target of 50 ms holds only on selected machines.** In the second and third runs, a typical learner's main thread ran for 54% of the time, its socket thread for 30%,
and the tunnel for about 80% of a core. The leader and the slowest learner lost 8 to 12% of their CPU time to other tenants, and commits took
8 ms at the median and 22 ms at p99. We infer that the tail comes from those hosts; the benchmark has no latencies per node. Its edges also have no standby,
whereas a real edge takes a late tick from another node. The next step is to encode one tick's updates while the next is applied, which needs a
copy of the viewed entities.
