# Logic tier speed

## Problem

With 100,000 players and a crowd of 15,000, applying a tick took 10 to 18 ms of its 16.7 ms, and that time is on every
frame's critical path. The goals were 4 ms there, and 1.5 ms for 40,000 players with a crowd of 5,000. Each edge also
sent its feed node a message at every 4 ms poll.

All figures come from a 32-core AMD EPYC virtual machine with a load average of 26 to 51. Variants in one row ran at the
same time, and still differ by about 25% from noise alone. Nothing here was repeated on an idle machine.

## Roofline

The large city has 6,750 inputs per tick. Each must touch a session (2 cache lines), an avatar and a creature, and one
index line for each: 7 lines, from tables of about 30 MB. At an assumed 100 ns per miss, that is 4.7 ms if the misses
follow one another and 0.5 ms if ten overlap. Decoding, the rules and the digest add an estimated 150 ns per input, so
the floor is about 1.5 ms. `perf` put 35% of the benchmark's samples in `find_entity` and its prefetching: a lookup went
through the hash table's control bytes, its slot, the cell, the cell's ids and the entity.

## Applying a tick

Entities, sessions and timers now lie in dense arrays with an 8-byte index slot (`IdTable`), so a lookup takes two
misses. A cell holds only ids, and a move within a cell does not touch it. The sorted copies that `find_nearest` needs
are built on its first use of a cell, so a game that never calls it pays nothing. Keeping entities in the hash table
itself would save one more miss, but doubles their memory and makes the snapshot's order depend on the hash (on paper).

CPU time per tick from `feed_benchmark`, with 100,000 players and the crowd unless noted:

| Change | Stage | Without | With |
| --- | --- | --- | --- |
| Dense tables, with the next two rows | Apply | 10.2 ms | 4.0 ms |
| The same, 40,000 players | Apply | 3.5 ms | 1.1 ms |
| The game names an input's creature for prefetching, alone | Apply | 3.5, 4.5 ms | 2.6, 3.4 ms |
| Huge pages through `madvise`, alone | Apply | 3.3, 3.1 ms | 2.6, 3.4 ms |
| Sessions aligned to cache lines | Apply | 3.4, 4.0, 3.8 ms | 3.1, 2.6, 3.4 ms |
| Inputs in flight in an `IdTable`, prefetched | Sequence | 1.3, 1.7, 1.5 ms | 0.9, 0.8, 1.1 ms |
| Changed entities prefetched | Feed | 1.2, 1.6, 1.5 ms | 1.2, 1.0, 1.2 ms |

The last three rows were measured together, each in the stage that it changes most. Huge pages were the wrong guess:
once the misses overlap, their gain is within the noise. Later runs at 40,000 players took 1.3 to 1.6 ms, so that goal
is met only narrowly. The result is about twice the floor; the largest remainders are the timer queue's B-tree and the
allocation of each input's payload.

## Snapshots

Entities are now one copy instead of a sort of the cells: 17.9 to 14.7 ms for 18 MB. Reusing freed memory instead of
mapping new pages took 11.3 to 8.9 ms, so the logic daemon keeps its peak memory. Consensus copies the bytes once more.
A snapshot is due every 1,100 to 1,800 entries at this size, so one late tick each is 0.06 to 0.09% of the frames (on
paper; not measured). Updates are written before the snapshot starts, instead of at the event loop's next turn.

## Messages

A command matters only at the next seal, so an edge sends one batch per tick, at the last poll that leaves 3 ms for
forwarding.

| | Every poll | Once per tick |
| --- | --- | --- |
| Messages per second from a busy edge, in virtual time | 252 | at most 65 |
| Tap latency p99 in the simulator, 300 players | 88 ms | 90 ms |
| Tap latency p50 and p99 on real processes, 300 players at 30 sites | 72, 91 ms | 75, 97 ms |
| Logic CPU in that run | 7.7 s | 7.5 s |
| Logic CPU with 650 players at 5 sites | 6.8 s | 6.4 s |

Small runs gain little, since their nodes have few messages either way; the gain with 75 busy edges per node was not
measured. The cost is that a poll which comes late makes a whole batch miss its seal. Two batches per tick, at
consecutive polls, would limit that. They used 6.6 s in the last row, but that run was too overloaded to compare
latencies.

## The tier alone

Single runs of `twinrender benchmark logic` for 5 to 8 s, the first two before the last three rows of the first table.
Latencies on this machine were dominated by other processes, so only CPU and bandwidth are given.

| Load | Edges per feeding node | Inputs/s offered, applied | Leader | Feeding follower | Feed |
| --- | --- | --- | --- | --- | --- |
| 1 | 75 | 155,000, 156,000 | 0.30 cores | 0.39 cores | 43 MB/s |
| 2.5 | 75 of 5 sites each | 387,000, 389,000 | 0.65 cores | 0.87 cores | 70 MB/s |
| 10 | 50 of 30 sites each | 1,529,000, 0 | | | |

At load 10 the leader changed and commands were dropped during the warm-up, and synthetic edges do not retransmit. One
thread applies the whole log on every node, so that thread is the limit, somewhere between loads 2.5 and 10.
