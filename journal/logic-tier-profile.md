# Where the logic tier's time goes

## Method

`PROFILE=1 benchmarks/logic_scale.sh PROGRAM CASE OPTIONS` on a virtual machine of 32 AMD EPYC cores that ran nothing else, with the drivers beside the nodes. Each node times the
[stages](../src/logic/stage_profile.h) of its last 600 entries, and reads its threads' times from `/proc`. Each column is one run of 12 s.

| Case | Options | Nodes |
| --- | --- | --- |
| `rules`: 40,000 players, 10 µs | | Three voters of nine threads, of which the two followers feed 300 edges |
| `city`: 100,000, a query, 10 million entities | `--voters=3 --edges=150 --warm-up=15` | The same, with 150 edges |
| `festival`: 250,000, also 5,000 joins per second | `--voters=1 --edges=250 --apply-threads=24 --warm-up=15` | One voter that feeds 250 edges |

**The limit** is the 32 cores divided by the rules' CPU time on all voters. That is 11.0 µs per input in `rules` and 12.2 µs with the query, taken from the apply threads of a leader without a feed. It leaves
nothing for the feed, the sockets and the drivers. The log of `festival` would take 11 MB/s of disk and of each link, and its feed 0.4 GB/s of loopback, so neither is a limit.

## Before

Stages are in ms per entry, as median / p99, on the leader for sequencing, replication and the quorum, and otherwise on a node that feeds.

| | `rules` | `city` | `festival` |
| --- | --- | --- | --- |
| Inputs per second: applied / offered / limit | 155k / 154k / 970k | **295k** / 403k / 870k | **178k** / 921k / 2,600k |
| Update latency | 12.2 / 22.8 | 21 / **145** | 39 / **193** |
| Intake | 0.4 / 0.9 | 0.6 / 2.4 | 0.4 / 1.9 |
| Sequencing | 1.1 / 3.7 | 1.6 / 5.7 | 1.5 / 10.0 |
| Replication | 0.5 / 0.9 | 1.3 / 3.6 | 0.8 / 3.3 |
| Disk: until the entry is durable | 2.5 / 9.4 | 1.2 / 17.2 | 3.1 / **146** |
| From the seal to the quorum | 3.8 / 8.8 | 3.6 / 21.5 | 16.8 / 147 |
| Preparation: the queries' index, waking the threads | 0.3 / **8.8** | 1.0 / 5.6 | 0 / 5.6 |
| Speculation, elapsed | **5.9** / 13.6 | 7.9 / 11.7 | **5.2** / 11.0 |
| The same if all threads worked throughout | 3.1 | 6.7 | 1.7 |
| Apply on the event loop | 1.6 / 3.7 | 2.8 / 12.5 | **8.1** / 15.5 |
| Of that, validation and commit | 1.0 / 3.1 | 1.5 / **8.8** | 1.0 / 3.1 |
| Feed, for which the event loop waits | 1.2 / 3.2 | 2.1 / 9.4 | 5.1 / **21.9** |
| Snapshot | 0 / 0.2 | 0.3 / 2.2 | 0.3 / 2.1 |
| Apply threads: computing / in the kernel / waiting for a core / asleep | 21 / 0 / **10** / 69% | 44 / 1 / 2 / 53% | 13 / 1 / **8** / 78% |
| Event loop, the same | 23 / 4 / 9 / 64% | 38 / 10 / 2 / 50% | 69 / 5 / 0 / 26% |
| Socket thread: TLS and framing / sending and receiving / waiting for a core / asleep | 14 / 22 / 6 / 58% | 12 / 15 / 9 / 64% | 27 / 33 / 2 / 38% |
| CPU time of the disk threads, which otherwise wait for `fdatasync` | Under 1% of a core | 6% | 3% |
| Stolen time | 0% | 2.4% | 0.6% |

The threads mostly wait, so the coordination is at fault. An entry is a chain of preparation, speculation, apply and feed. The apply threads sleep during its serial links, and the event loop during the feed.

1. **Woken threads queue for a core on an idle machine.** In `rules`, each waits 1.6 ms per tick while 75% of the cores idle, and one displaces the event loop during the preparation.
2. **Early speculation is off in most entries of `festival`,** as the preparation's median of 0 shows. One sample with over 1 in 24 invalid transactions turned it off for 60 entries.
3. **The event loop waits for the slowest shard of the feed.** Its late seals then hold the entry size limit at its floor of 64 KiB.
4. **The slowest 1% of the commits are serial repeats.** A quarter of the inputs read one of the crowd's 70 creatures, which by the rules respawn together every 3 s.
5. The slowest 1% of the disk's writes probably coincide with a snapshot of 690 MB on the same device. A sole voter cannot mask them.
