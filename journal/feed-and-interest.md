# Feed and interest

## Problem

The design study sizes the log at about 370,000 inputs/s and 200 KB per entry, and allows about 3 µs per frame for
visibility and scheduling. Sending every change to every edge would cost edges times changes, and scanning a crowd of
15,000 for each frame would exceed that allowance. Of these figures only the entry size was repeated: 179 KB at 100,000
players and 230 KB with the crowd.

All times below come from `feed_benchmark` on a 32-core AMD EPYC virtual machine that was compiling on most cores (load
average 15 to 77). None was repeated on an idle machine. Options marked "on paper" were not built.

## Interest

Cells are half the view range. The 5x5 neighborhood covers 2.0 times the view's disc; 3x3 cells of the whole range would
cover 2.9 times (on paper). A node keeps a list of edges per cell, encodes a changed cell once and copies the bytes.
Feeding 150 edges took 1.3 ms and 344 KB per tick at 40,000 players, and 2.0 ms and 341 KB at 100,000: the bytes follow
the edges' cells, not the city.

An edge changes nodes by subscribing on the new one before it leaves the old one. Leaving first is simpler, but would
make each return to the preferred node a gap, and each false alarm a stall (on paper). Two pongs must show a standby
ahead, since after a leader failover one pong can overtake the active node's update and send every edge for a snapshot.

## Visibility

Positions are packed into 2x16 bits, in an array per cell, so a vector filters up to 16 entities. The previous query's
radius limits the filter to little more than the 64 required, and counting passes find the 64th distance. A cell is
sorted by id, so ties at one position, such as a tram's passengers, need no sorting.

| Query, including the session lookup | Target | Measured, two runs |
| --- | --- | --- |
| Ordinary traffic, 40,000 and 100,000 players | 0.7 µs | 0.87 and 0.91 µs; 0.74 and 0.80 µs |
| Crowd of 5,000 | 1.5 µs | 0.75 and 0.90 µs |
| Crowd of 15,000 | 1.5 µs | 1.08 and 1.03 µs |

The wrong guess was that the crowd would be the hard case. It needs no finer index, while ordinary traffic misses its
target. The probable cause is cold caches: the benchmark runs a logic tick between two rounds of queries, and only about
100 sessions share the misses.

Versions copy each changed cell, the cell table and the session array: 0.1 ms per tick on an ordinary edge, and 1.1 ms
with 3,800 sessions in the crowd.

## Applying the log

The first version took 19 to 24 ms per tick at 100,000 players, which is more than a tick. `perf` put over 60% of the
samples in the lookups of sessions and entities and the first reads of their results: each input was a chain of about
ten dependent cache misses.

| Change, beside the first version at the same time | Apply | Sequence |
| --- | --- | --- |
| Huge pages (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`); not adopted, since it is a setting of the process | 21.1 to 16.2 ms | 4.1 to 3.5 ms |
| Prefetch each step of the chain for 32 inputs at a time; adopted | 24.1 to 12.4 ms | 4.9 to 2.3 ms |

These two pairs are wall-clock times. The largest remaining cost, 23% of the samples, is the lookup of entities that the
game names itself, which the service cannot prefetch. With the crowd of 15,000, a node that leads, applies and feeds
needed 21.6 ms per tick on the loaded machine, so the design target is not met there. The next option is to keep
entities in the hash table itself, which shortens that chain from five misses to two and makes snapshots slower (on
paper). [logic-tier-speed.md](logic-tier-speed.md) continues from here.

Expiry checks one session in 64 per entry, which needs no timer state and took 0.3% of the samples.
