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

A command matters only at the next seal, so an edge sent one batch per tick, at the last poll that left 3 ms for
forwarding. [Tap latency](tap-latency.md) tells why that was replaced.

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

## Overload

At loads 5 and 10 the tier held elections and applied 0 to 172,000 inputs/s. A leader put everything offered into its
entries, up to 2 MiB, and then could neither send nor apply them within an election timeout.

All runs below are single runs on 10 cores of a machine with a load average of 10 to 34. The synthetic edges retransmit
from the second row on.

| Step | Load, feed nodes | Applied inputs/s | Elections | Seal to edge p50 / p99 |
| --- | --- | --- | --- | --- |
| Relays, without load control | 10, followers | 52,000 | 1 | |
| Entry size limit, deferral, and at most 256 KiB applied per event | 10, followers | 719,000; 714,000 | 2; 2 | 21 / 288 ms; 17 / 241 ms |
| Snapshots in parts | 10, followers | 712,000 | 0 | 22 / 195 ms |
| The same | 10, 3 learners and 3 voters | 701,000 | 0 | 86 / 430 ms |
| The learners' lag as a signal | The same | 696,000; 629,000; 643,000 | 0 | 18 to 22 / 118 to 315 ms |
| Slow changes near the last congestion | The same | 728,000; 757,000 | 0 | 22 to 26 / 129 to 339 ms |
| Final, with short stalls ignored | 10, 3 learners and 5 voters | 674,000; 616,000 | 0 | 29 to 32 / 155 to 262 ms |

The three changes of the second row were measured only together.

- **Dropping at the leader** was rejected on paper. Every drop makes the edge repeat up to 32 inputs, which at load 10 is
  about 20 million per second that some thread must decode. First come, first served would also favor the edges that poll
  earliest. Deferring at the edge loses nothing and treats all sessions alike.
- **A sawtooth.** With fixed factors of 0.92 and 1.02, a trace showed the limit swinging between 110 and 410 KB around a
  capacity of about 280 KB, because a backlog keeps signalling congestion while it drains.
- **Throttling on noise.** The first version reacted to every late commit and skipped tick. At load 2.5 with 10 learners
  and a cap of 500 Mbit/s, it applied everything for 15 s, but in a 60 s run deferred 98% of the sessions and applied
  365,000. We guessed that single stalls caused it. Ignoring them did **not** cure it: 371,000 and 355,000. The same load
  keeps up with 4 learners, and with 3 voters and 5 learners, where a follower relays as much (deferred share 0.015). So
  we now suspect the 15 nodes on 10 cores. It is unconfirmed, and needs separate machines.
- **A ratchet.** Every burst raised the limit, to 829 KB for a load of 136 KB. An unused limit now decays; two runs that
  kept up still ended at 521 and 547 KB, so bursts in them were frequent.
- **Table growth.** Doubling the session and entity arrays stalled all nodes at the same tick, for 40 ms at load 1 and up
  to 220 ms at load 10, mostly in page faults. One run at load 3.5 had an election that we did not trace. The arrays now
  reserve a million records; its own gain was not measured. The hash indexes still grow at once.

## Snapshots in parts

Timers around the call showed that a real node's snapshot took far longer than the benchmark's, and confirmed the page
faults: the log's entries take the freed memory before the next snapshot.

| Load | Serialize | Copy and checksum | Page faults | Whole stall |
| --- | --- | --- | --- | --- |
| 1 | 9 to 12 ms | 6 to 8 ms | 3,700 | 16 to 21 ms |
| 10 | 91 to 321 ms | 32 to 93 ms | 24,000 to 65,000 | 144 to 387 ms; both elections of that run followed one |

`fork` would stall for the page tables and cannot run in the simulator. Instead each table writes 1/48 of its records per
tick, and writes a record early if it is about to change, directly into the file's buffer. The longest part takes 0.5 to
2.2 ms in `feed_benchmark`; the final checksum is still one pass. At load 1, the latest update of a run went from 17 ms to
17 and 21 ms, so the benchmark shows no gain there. The effect on predicted frames was not measured.

## The feed thread

With 188 edges at load 2.5, `perf` put 28% of a learner's time in the kernel, 14% in OpenSSL, about 10% in building updates
and most of the rest in applying the log. No function exceeded 6%, so we changed nothing. The next step is to move TLS and
sockets to other threads.

## The load controller's rules

When edges offer more than the tier can commit, inputs wait and ticks continue. No input is lost, since a client keeps
each until it is acknowledged. The leader adjusts two limits at every seal (`src/logic/load_controller.h`). Both travel
in the entry, so a new leader starts from its predecessor's.

| Limit | Effect | Adjustment |
| --- | --- | --- |
| Entry size | Attaches, detaches and the other commands go first. Inputs get the rest, at least a quarter, and the excess waits in order of arrival. | It starts at 256 KiB, and stays at two to three times the load, from 64 KiB to 2 MiB. It falls by up to 8% per tick while the tier is congested. |
| Deferred share | In each tick, edges forward no inputs of this share of the sessions. A hash of session and tick selects them, so all wait equally. | It rises from 0 when four entries are queued, until the offered inputs fit the entry size. It is 0 again about 1 s after the backlog ends. |

The tier is congested if any of these holds.

- At four consecutive seals, the oldest uncommitted entry is older than 42 ms.
- At four consecutive seals, more than a quarter (rounded up) of the nodes that feed edges trail by five ticks or more.
- The leader has skipped about three of the last 20 ticks.

The slowest feed nodes limit only [a backlog's drain](tier-restart.md#pacing-a-backlog), and a minority of the voters nothing. They
can fall behind, and their edges then change to another node. A cluster whose commits always take over 50 ms stays at 64 KiB, which is 180,000 inputs per second
of the bundled game. Below 16 Mbit/s per follower, even that size queues up.

## Queue limits

| Limit | Value | Beyond it |
| --- | --- | --- |
| Unacknowledged updates per edge | 30, or 16 MiB | The edge gets nothing until it has drained, then a snapshot. |
| Round trip between edge and node | 250 ms | The node counts as unresponsive. |
| Unconfirmed inputs per session | 256 | The input is malformed. |
| Commands queued on the leader | 8 times the entry size limit, and at most 2 MiB | An input is dropped. Above half of it, each session may queue only one. |
| Other commands than inputs, per entry | The entry size limit | The command is dropped. |
| Inputs that a node forwards per tick | 3 times the entry size limit | The input is dropped. |
| Entry, and a node's forwarding queue | 2.25 MiB | The command is dropped. |
| An edge's commands per batch | 1 MiB | The command is dropped. |
| A node's traffic to peers that catch up, while the log commits | The log's rate for each, and 12 to 47 Mbit/s for all | Their messages wait. |
| Uncommitted entries | 60 | The leader seals nothing. |
| Session without activity | 7,200 entries (120 s), checked every 64 | The session closes. |
| Tombstone | 3,600 entries (60 s) | It is discarded. |
| Sites | 10,000 | The registration has no effect. |
