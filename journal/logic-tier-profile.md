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
| From the seal until the entry is committed and next to apply | 3.8 / 8.8 | 3.6 / 21.5 | 16.8 / 147 |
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

## Changes

| Change | What it gains by itself | Kept |
| --- | --- | --- |
| The threads build the feed while the event loop continues, and each shard's updates leave when they are complete | `festival` 178k to 341k inputs per second, and `city` 295k to 356k. `rules` had a p99 of 21.6 and **29.4** ms, the latter at 1.8% stolen time, against 22.8 and 23.8. | Yes |
| The threads run invalidated transactions again, and early speculation pauses only while most of it is repeatedly useless | `festival` 341k to 606k, since speculation is early again. In `rules`, the apply's p99 falls from 15.0 to 4.6 ms. `city` gains nothing, and its commit's p99 is still 8.9 ms. The two parts were not separated. | Yes |
| `vzeroupper` after ISA-L | On an Intel Xeon, with 40,000 players: sequencing 2.4 to 1.8 ms, and the apply without its commit 1.4 to 0.8 ms. One run each on eight cores, at 6% stolen time. Not measured alone on the EPYC. | Yes |
| A cell sorts only the ids that do not ascend | Not measured. Sorting was a third of the time of loading a cell. | Yes |
| Each thread is bound to its own CPU while it sleeps | `festival` 515k at 3% stolen time, against 606k without. In `rules` the threads still waited for 0.5 to 0.8 cores, and the event loop twice as long. A bare loop of six threads on the Xeon took 1.9 and 2.4 ms either way. | No |
| 12 threads per voter instead of nine | `city` 365k instead of 353k, with a p99 of 227 ms. The three voters speculate at the same time, and then fill the machine. | No |

The wrong guess was that the kernel avoids halted virtual CPUs when it wakes a thread. Why threads wait for a core on the idle EPYC is still unknown.

**Running transactions again.** After each 300 µs of serial repeats, the commit samples the remaining transactions. If enough are invalid, the threads validate all of them and run the invalid ones against the stores as they are then,
which is a state of the serial order. The set of written ids then starts empty. One global counter would invalidate each such round at its first commit, so the serial repeats between two rounds more than double.

**The vector state.** ISA-L 2.30 returns from a large checksum or an erasure code with the upper halves of the vector registers in use. A loop of a short CRC and one SSE instruction then takes 210 to 234 ns instead of 11.
Each input's digest is such a CRC. An earlier study had seen this in process, and concluded that real nodes gain nothing. `perf annotate` of a real leader put 76% of `accept_next_input` on its first SSE instruction.

## After

At 09c43c4c, on another machine of that type. `rules` and `city` still had the bound threads, and `festival` did not.

| | `rules` | `city` | `festival` |
| --- | --- | --- | --- |
| Inputs per second: applied / offered / limit | 154k / 154k / 970k | **353k** / 403k / 870k | **606k** / 912k / 2,600k |
| Update latency | 11.4 / 21.3 | 31 / **160** | 34 / **134** |
| Intake | 0.5 / 1.2 | 0.6 / 3.2 | 0.5 / 1.1 |
| Sequencing | 1.4 / 5.1 | 1.8 / 8.7 | 3.2 / 6.6 |
| Replication | 0.5 / 1.2 | 0.6 / 4.5 | 0.1 / 3.7 |
| Disk: until the entry is durable | 3.1 / 7.3 | 1.2 / 11.1 | 2.9 / 37.4 |
| From the seal until the entry is committed and next to apply | 4.4 / 8.8 | 5.6 / 63 | 6.7 / 100 |
| Preparation | 0.2 / 6.7 | 1.6 / 7.1 | 1.5 / 10.5 |
| Speculation, elapsed | 5.3 / 11.9 | 8.4 / 13.2 | 6.7 / 13.6 |
| The same if all threads worked throughout | 3.1 | 8.0 | 5.3 |
| Apply on the event loop | 1.8 / 4.6 | 3.2 / 11.1 | 5.9 / 12.5 |
| Of that, validation and commit | 1.1 / 3.9 | 1.9 / 8.9 | 3.3 / 9.2 |
| Feed: on the threads, beside the next preparation and speculation | 1.1 / 3.2 | 2.4 / 8.7 | 6.1 / 18.1 |
| Feed: on the event loop | 0.2 / 1.3 | 0.2 / 2.7 | 0.4 / 4.1 |
| Snapshot | 0 / 0.2 | 0 / 1.4 | 0 / 1.4 |
| Apply threads: computing / in the kernel / waiting for a core / asleep | 22 / 0 / 9 / 69% | 55 / 1 / 2 / 42% | 39 / 1 / 3 / 57% |
| Event loop, the same | 19 / 3 / 19 / 59% | 37 / 7 / 7 / 49% | 66 / 6 / 0 / 28% |
| Socket thread, as above | 16 / 23 / 4 / 57% | 12 / 14 / 10 / 64% | 27 / 37 / 1 / 35% |
| Stolen time | 0.1% | 0.1% | 0% |

Two more runs of `rules` had a p99 of 23.8 and 22.3 ms, at 2.8 and 0% stolen time. That meets its 25 ms, but so did the two runs before the changes, so the earlier 25.2 to 25.6 ms may be due to another machine. Two runs
without bound threads met 21% stolen time, and had 147 and 415 ms. With 160,000 players, 28 bound threads and a warm-up of 25 s, `festival` applied 613k of 652k inputs per second, with a p99 of 133 ms.

## What stands in the way

An entry's preparation, speculation and apply still follow each other, because each needs the state that the previous link leaves. Their sum must stay below 16.7 ms, and the leader defers inputs to keep it there.

| Means, in ms per entry | Inputs | Preparation | Speculation | Apply | Sum | The same at the offered load, extrapolated |
| --- | --- | --- | --- | --- | --- | --- |
| `city` | 5,900 | 2.0 | 8.8 | 3.7 | 14.5 | 16.5 |
| `festival` | 10,400 | 2.0 | 6.9 | 6.2 | 15.1 | 22.1 |

- In `festival`, the two serial links take 790 ns per input, or 12 ms at the offered load, and no number of cores shortens them. Their profile is flat. In process on the Xeon, the largest items of a tick are the serial repeats at 1.7 ms, reading
  the threads' writes at 1.2, the sessions' digests at 0.6 and the cells at 0.6. Halving that needs a commit that is sharded by record, or a store of two versions, so that the next speculation overlaps the commit. Neither was built.
- In `city`, three voters on one machine need the same cores at the same time. On their own machines with 16 threads the sum would be about 12 ms, which was not run.
- Deferred inputs arrive in runs per session, and one conflict repeats a whole run, so the figures under overload overstate the cost of a load that holds.
- The feed's slowest shard takes 6 ms in `festival`, although all shards together take under 2 ms per thread. The likely cause is that 250 edges put the crowd on very few.
- Stalls of the disk also set the p99. One voter of 14 threads on 16 Xeon cores applied all inputs of 70,000 players in `city`, at 1.7% stolen time, with a chain of 10.6 ms. Its p99 was still 141 ms, of which the wait for the commit was 120. That disk was shared with
  compilers, but the quiet machine's writes also took 37 and 146 ms. The cause is not traced. Replacing a snapshot of 690 MB takes 230 to 280 ms in `rename`, but a test showed that it blocks no other rename in the directory, and the log's writes continued meanwhile.

## Equal results

`feed_benchmark`'s leader with 100,000 players and a query ends in the same state hash serially, on four threads before these changes, and on four threads after them. The seeded comparisons with serial apply now also require a second
run on the threads. They, `ConcurrentFeed` and three runs of `benchmark logic` pass under ThreadSanitizer. Each new test of the feed and the repeats fails if its mechanism is removed.
