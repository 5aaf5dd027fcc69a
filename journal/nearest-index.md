# The index of the rules' queries

## Problem

Within the view range, `find_nearest` scanned copies of up to 25 cells with vectors. Beyond it, it looked up every entity of whole cells. An
earlier study measured an entry with one query per input at 8 and 12 ms within 150 m, for events of 5,000 and 15,000, and at 66 and 483 ms within 200 m.
The copies were also loaded without a lock, and held no state from before the tick, which [parallel apply](parallel-apply.md) needs.

## Design

`NearestIndex` holds the cells that queries have read, with 24 bytes per entity, sorted from west to east. A query visits rings of cells, and
walks outward in each until the east offset alone exceeds the distance of the last candidate. Its distances are exact 64-bit integers, so one path serves
every range. The store logs each tick's moves. One instance applies them before each query, and the other only at the next tick. That one loads a
cell by undoing the logged moves, so a game need not announce its first query.

`find_nearest_at_tick_start` returns ids, positions and kinds instead of entities. The prototype had a switch that made `find_nearest` return old
entities. Rules that change such an entity and put it back would silently undo another player's change, so that was rejected.

## Measurements

Microseconds for one `put_entity` and one query, in one thread's CPU time on an AMD EPYC virtual machine with a load average of 60. Half of the puts move
the entity by up to 5 m. Single runs, which differ by about 20%. All variants returned the same ids.

| Entities | Range, count | Before | Sorted cells | With a first radius and masks |
| --- | --- | --- | --- | --- |
| Crowd of 5,000 | 150 m, 8 | 1.4 | 1.8 | 1.4 |
| | 200 m, 8 | **45** | 1.7 | 1.1 |
| Crowd of 25,000 | 150 m, 8 | 2.1 | 3.2 | 1.9 |
| | 150 m, 64 | 7.3 | **15.9** | 8.6 |
| | 200 m, 8 | **345** | 2.7 | 2.0 |
| City, 37 per cell | 150 m, 8 | 3.3 | 2.9 | 3.0 |
| | 150 m, 64 | 11.4 | 15.9 | **14.0** |
| | 200 m, 8 | **40** | 2.9 | 2.8 |
| City, 240 per cell | 150 m, 8 | 4.3 | 3.4 | 3.4 |
| | 200 m, 8 | **220** | 3.6 | 5.1 |

The first version, with a binary heap and a binary search, was slower than the scan that it replaced: 3.6 µs per input in a whole city, against
the study's 1.8. The guess that examining fewer entities must be faster was wrong, since each accepted candidate costs mispredicted branches, and each step of a binary search a cache
miss. The middle column has an interpolated search and a sorted array. The last first tries the radius that the cell's density suggests, and tests 16 entities per branch.
Queries for 64 entities remain up to a quarter slower than before.

Updating the index was then the largest serial stage of a tick, so its cells are sharded over the pool. With 100,000 players and four threads, that and the
interpolated search took the time outside speculation from 9.1 to 6.7 ms.

A cell that was loaded empty first stayed stale, because the sharded update took it for a dropped one. The comparisons with brute force and with serial apply both found that.

## Limits

Entities on one north-south line are examined like an unsorted cell. Entities at one position are skipped as a run. A loaded cell is kept until it
empties.

Beyond the 5x5 cells around a query, rings of cells cost the square of the distance, and ended in a scan of all entities. A tree of 64-bit occupancy masks, with 8x8 children per node, now gives the
cells that are not empty in order of distance. It changes only when a cell gets its first entity or loses its last. Its bound is loose by one cell, so a query far from a straight border of the world reads the cells along that border that are
within one cell of the result's distance. `EntityStore.find_nearest_of_a_huge_range_skips_empty_space` counts the examined entities.
