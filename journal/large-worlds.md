# Worlds of 10 million entities

## Problem

Several steps took time in proportion to the world, on the thread that also runs Raft. A study of 25d9a97 measured them in one process
(single runs on a shared 2.1 GHz Xeon; not repeated):

| Entities, millions | 5 | 10 | 20 |
| --- | --- | --- | --- |
| Snapshot, due every 7.5 s, MB | 349 | 689 | 1,369 |
| Longest part / final checksum, ms | 9 / 44 | 16 / 78 | 31 / 170 |
| Longest doubling of an index, ms | 163 | 327 | 641 |
| Loading a snapshot, s | 2.7 | 4.9 | 9.8 |

All nodes double an index at the same tick, which caused elections from 2.1 million entities on. An empty voter needed 62 s for 5 million, and had not
finished after 420 s with 16 million. Backups ended at 512 MiB, and the last entry of a restore of 400 MB took 20 s. A snapshot that became due during a
backup finished that backup in one step.

## Roofline

| Step | Bound |
| --- | --- |
| Serializing 1 MiB | Two copies and a CRC in the L2 cache, about 0.3 ms, plus 15,400 records at about 15 ns |
| Fresh memory, measured with 17% stolen time | 0.9 ms per MiB in pages of 4 KiB. A huge page takes 5.6 ms at the median, and up to 23 ms. |
| Creating an entity | Two dependent cache misses, since the rules name its id only in the call |
| Copying 689 MB within 60 s | 11.5 MB/s beside the log. The pacer allowed 1.5 to 5.9 MB/s. |

So a tick can afford about 1 MiB of a snapshot, and no first access to a huge page.

## Decisions

| Step | Chosen | Rejected |
| --- | --- | --- |
| Records | Chunks of one huge page, which another thread touches first | Reserving address space keeps a span, but fails under `ulimit -v` and exhausts ThreadSanitizer's range. `mremap` needs relocatable records, which `std::string` is not. |
| Hash index | Linear hashing: one bucket of 8 KiB splits per 320 insertions | Moving slots gradually to a doubled array touches all its pages at once. With extendible hashing, all buckets fill within a few ticks. |
| A cell's ids | Appended, and sorted by the rare reader | Sorted insertion misses the cache a dozen times. Merging at a fixed size made all cells of an even world merge together. |
| Snapshots and backups | A rope of 1 MiB pieces with a running CRC, which `crc32_combine` joins to the header | Writing the pieces straight to disk saves two snapshots of memory, but serving a copy would then need asynchronous reads. |
| A snapshot during a backup | It waits. | |
| Restores | Each node loads the parts as they commit, and the last entry swaps the tables. The loader is derived from the replicated bytes, so no format and no hash changes. | New commands that insert entities directly need a second replay path for released logs. |
| The replaced world | Its tables stay, later entries serialize them, and another thread frees them. | |
| A restore's rate | Parts grow by an eighth while commit latency and feed lag stay at their minimum, and shrink by a quarter otherwise. | A fixed large part stalls a narrow link. |
| Catch-up | The source times each chunk until the next request, and uses half of the third highest of 16 rates. | A larger constant fills a link of 200 Mbit/s. The least of the rates measures the source's own tick instead of the link. |

A fault of the first version: the HTTP library ends a streamed reply at once if it believes that its listening socket is closed, and this server accepts its own
connections. Every test of `backup` on real processes showed it.

## Crashes

The files and their order of writing are unchanged: a snapshot still replaces its predecessor atomically, and segments go only afterwards. New is the state in memory
that spans entries. `LargeRestore.snapshot_of_any_tick_replays_to_the_same_state` starts a snapshot at every tick of two restores, loads it into a new replica, and compares the
bytes after the remaining entries. A node killed at any moment restarts from one of these snapshots. The test fails if a snapshot does not follow its replaced tables, and if a loaded node skips the parts that it holds.

On real processes, four voters restored 1.5 million entities three times through 27 SIGKILLs of one or all of them. Each restore completed once, and all hashes were verified.

## Runs

`benchmarks/large_world.py`, with 10 million entities and three voters.

| Version and load | Stolen time | Result |
| --- | --- | --- |
| Sorted cells, 12 edges, 1.6 entities per m² | 42% | 454 events of over 16 ms during the growth. With 20,000 players, the voters' own feeds caused elections. |
| Appended cells | 39%, 44% | 121 and 158 such events. The elections stayed, and [subscriptions were their cause](crowd-feed.md#costs-that-follow-the-changes). |
| Bounded subscriptions, two learners, 20,000 players, 0.125 entities per m² | 42 to 52% | No election. A backup of 685 MB took 26 s, and an empty voter caught up in 39 s. Each phase had hundreds of events of over 16 ms, on five nodes that shared eight cores. 2.1 to 2.6 GB per node. |
| 20 million, 400 players, beside compilers on all cores | 15 to 25% | A backup of 1.36 GB took 39 s, with no event over 16 ms. Its restore over the same world took 334 s, including the saving of the replaced one, with no event over 66 ms and one election. The growth had five. 29 GB of memory and 11 GB of disk. |

One run of 895e4b9 on a quiet machine of 32 cores had 40,000 players, four learners and no stolen time. It had no election and skipped no tick, and a node needed 1.9 GB.

| Phase | Duration | Longest event on a voter | On a learner |
| --- | --- | --- | --- |
| Growth to 10 million, without players | 34.7 s | At most 8 ms | At most 8 ms |
| All players join within 2 s | | 12 ms | **500 ms** |
| Backup of 690 MB, at 155,000 inputs per second | 16.8 s | 12 ms | **24 ms**, with 190 events over 16 ms |
| An empty voter catches up, under that load | 6.7 s | 12 ms | **24 ms**, with 26 such events |

The voters meet the limit of 16 ms, and the learners miss it. Each fed about 175 edges, so [the feed](crowd-feed.md#costs-that-follow-the-changes) is the likely cause. The phase that awaits a
periodic snapshot on every node was not run.

The feed has since [changed](crowd-feed.md#following-the-changes-only-on-several-threads), and the verdict now includes the joins, with one apply thread per node. No quiet run shows whether learners meet the limit. One run with
all seven nodes and the drivers on eight cores, at 17 to 36% stolen time, failed every phase, with 10 elections and events of up to 2 s on learners that applied a backlog. A tick's joins still load their cells at once.

The restore of 20 million averaged about 6 MB/s, because late commits kept halving its parts. They now shrink by a quarter.

One run of 09c43c4c on 32 quiet EPYC cores had the script's defaults: 40,000 players, three voters and three learners of one thread each. It had no stolen time, election or skipped tick, and a node needed 2.1 to 2.8 GB.
The events' CPU times are the upper bounds of histogram buckets.

| Phase | Duration | Longest event on a voter | On a learner |
| --- | --- | --- | --- |
| Growth to 10 million, without players | 34.5 s | 16 ms | 16 ms |
| All players join within 2 s | | 4 ms | **66 ms**, with 22 events over 16 ms |
| Until every node has written a snapshot, at 155,000 inputs per second | 52 s | 8 ms | 16 ms |
| Backup of 689 MB, under that load | 17.5 s | 8 ms | 16 ms |
| An empty voter catches up, under that load | 19.3 s | 12 ms | 16 ms |

The script fails for the joins alone. An edge needs a session's cells in the update of its join, so a node cannot spread that work over ticks. The leader would have to pace the joins by the density of the world, which was not built.

One run of e6bce1fe had 20 million entities, 400 players and three voters, on a machine with a load average of 130 to 190. The backup of 1.36 GB took 33 s, with no event over 8 ms. Its restore took 176 s, including the saving of the
replaced world, with one event of 16 to 24 ms and 47 skipped ticks. Neither had an election. The growth had **five, and 531 events over 16 ms**, of up to 500 ms, probably because starved nodes applied several entries at once. The nodes needed 8.1 to 9.7 GB each,
and 11 GB of disk together.

## What remains in proportion to the world

- Loading a snapshot, on a node that serves nobody meanwhile.
- Replaying the log after a restart, which may take 10 s per GB of state. Stopping each batch of a replay after 4 ms was tried and taken back, for [the earlier reason](bugs/state/replay-time.md).
- A migration to new rules and its trial.
- The last entry of a restore passes over the sessions, and over all timers if the tick jumps.
- The timer queue is rebuilt once cancellations have made it 32 times as large as necessary.
- A copy has one chunk of 256 KiB in flight, which with a round trip of 10 ms allows about 12 MB/s.

## Not built: learners that receive state changes

With rules of 10 µs, every learner needs as many cores as a voter. The study's prototype applied state changes in 4.8 ms at any rule cost, with 2.7 times the log's bytes. A sound design:

1. A learner keeps the log and the sessions' bookkeeping, and replaces only the calls of `apply_input` by a voter's ordered writes: entities, timers and backend effects.
2. The writes carry the resulting state hash. A learner applies them only once a quorum has reported that hash, and halts if its own result differs. A diverged voter then cannot poison it.
3. Without them, it runs the rules. At the target it could never catch up that way, so voters must retain the writes for as long as a copy takes: 1.7 GB per minute.
4. 24 learners need 5.6 Gbit/s from the voters, unless they relay or take only their region.

It adds the voters' apply time to each update's latency, which today overlaps the learner's own.
