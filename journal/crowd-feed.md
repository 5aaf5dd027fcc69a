# A feed for a crowd

## Problem

In a city of 40,000 players, a crowd of 5,000 stood on 89 servers. Six learners then carried 295 to 849 Mbit/s each,
against 160 without it, and 30 to 55% of the city's refreshes were missed for 3 s. The arithmetic agrees: the crowd makes
50,000 changes per second, each was sent as a whole entity of 64 bytes, and the 5x5 cells of every server there hold
nearly all of it. That is 26 Mbit/s per server, and the total grows with the square of the crowd.

## Options

`feed_benchmark`, one of 12 feed nodes, servers of 56 players, positions with 5 m of noise. Single runs, side by side on a
loaded machine, where CPU times scatter by 30%. Rates are payload in Mbit/s.

| | Node, crowd of 5,000 | Its server | Node, 100,000 players and 15,000 | Its server | Feed CPU per tick |
| --- | --- | --- | --- | --- | --- |
| Whole entities and cells | 250 | 26 | 1,777 | 77 | 0.8, 3.6 ms |
| Changed bytes alone | 43 | 4.2 | 253 | 12 | 1.3, 2.8 ms |
| Tiles alone, with entities of 64 bytes | 131 | | 616 | | 1.5, 3.6 ms |
| **Both** | 27 | 2.0 | 112 | 4.3 | 1.7, 3.7 ms |

Changed bytes suffice for 5,000, and only both keep 15,000 below 200 Mbit/s. The price is CPU time without a crowd: 1.0 ms
instead of 0.4, because a node now keeps each viewed cell's order. Tiles gain less than a session's view suggests, since a
server's sessions lie all over its site. The synthetic crowd has four sites; more sites would gain more. A crowd on one
spot gains nothing from tiles.

Giving a node runs of four consecutive servers instead of every twelfth took the larger city's feed from 6 to 8 ms to 3 to
4 ms, in separate runs. Flat tables and prefetching took about 15% off.

Not built:

- **Exact interest per entity** needs a nearest-neighbour query per session and tick, 3 to 8 ms per node. Position noise
  would also resend about a third of the entities at each move.
- **A relay per site** adds a hop and a failure mode, and a crowd site's relay would send over 100 Mbit/s.
- **Followers as feed nodes.** Each already relays 80 Mbit/s of log to three learners, and 206 in the larger city. There
  the log, not the feed, is the limit: the leader sends 274 Mbit/s.

## The state hash

An edge no longer holds whole cells, so the hash covers the visible entities. Hashing each with four multiplications
added 0.8 to 1.6 µs to a query, about 5% of a frame. Summing their words and hashing the sums added 0.3 µs without a crowd,
and 1.1 µs with one in a noisier run. That includes loading entities which the renderer reads next.

## Changes of the feed node

Without faults, a city's edges changed their node 75 to 541 times per run. Those runs logged no cause, so these come
from the code:

- A node's stall of 70 ms moved all its edges, even if it resumed first, and each returned later.
- After an edge's own stall, the ping in flight was overdue, while a standby without one counted as responsive.
- At the start, an edge took another node if two answered before the preferred one had connected.

A longer timeout would lengthen every real failover. Instead a standby supplies ticks at once, and replaces the node only
after 250 ms. Such a stall still costs one snapshot per edge.
A first version dropped the standby at the node's recovery, so a node that stalled repeatedly was never left.

On real processes, with 24 edges and pauses of 80 to 100 ms of four learners, two voters and eight edges, changes fell
from 51 to 0 and further snapshots from 51 to 24 (one run before, two after).

Periodic snapshots were the wrong guess: with 40,000 sessions, only the last part took over 1.5 ms of CPU time, at 2 to 3 ms.

The smaller feed exposed two costs that grow with the lag. On a link with half the needed rate, the largest lag was 3,350
ms. It fell to 2,367 ms without failover pings behind queued updates, and to 1,383 ms with compact unconfirmed ticks.

Later cities logged each change's cause. In six runs without faults:

| Changes | Cause | Action |
| --- | --- | --- |
| 124 to 215 in each run | All nodes started together, and an edge reached its preferred node up to 2 s after a standby. It returned 6 to 12 s later. | An edge's first subscription waits twice as long as the first answer took, up to 3 s. Beside a running tier, that is still 150 ms. |
| 98 in one run, and about 270 in another | One learner stalled, in the second run six times at 20% stolen CPU time. Leaving it was right, and returning each time was not. | The return delay grows fourfold with each repeat. |
| 1,151 in one run with the event | The learners' only thread was about 70% busy on average, and each change added a snapshot to another learner. | [A socket thread, and a cheaper tick](logic-tier-scale.md) |

Afterwards, one rush hour had 2 changes and one run with the event had 44.

## The resulting rules

The world is a grid of cells of half the view range. An edge holds the 5x5 cells around each of its avatars. A cell with
more than twice the entities that a session sees is *crowded*: of its 8x8 tiles, the edge gets only those that can hold
one of its sessions' nearest entities, and keeps them for 1 to 2 s. An edge's feed therefore grows with its sessions and
with a crowd's density, and not with the crowd's extent; a crowd within about 100 m goes whole to each of its servers. A change carries only its changed bytes (`src/world/cell_edits.h`).

An edge connects to all its feed nodes and subscribes on one. It belongs to the cluster of most of them, or of most that
answer within 250 ms, and only nodes of that cluster or of one restored from its backup serve it.

| Condition | Reaction | `cause` of `feed_node_changed` |
| --- | --- | --- |
| The subscription ends | Subscribe on a node that answers pings. After a start, wait 150 ms for the preferred one. | `disconnected`, `malformed_update` |
| A tick is 40 ms late, or a pong 60 ms | Ping every 15 ms instead of 250 ms. Also take ticks from a node that does better in two pongs, and change to it if the condition lasts 250 ms or recurs within 1 s. | `late`, `unresponsive` |
| The preferred node has been healthy for 5 to 10 s, or up to 160 s after repeated stalls | Return to it without a gap. | `preferred_recovered` |
| Fewer than two configured nodes advance | Connect to up to two other members, and try the next one after 1 s. | |

While the feed stays unhealthy, subscriptions are eight times the last snapshot's duration apart, from 0.1 to 8 s.

## Costs that follow the changes

Each view scanned all entities of each changed cell, at 32 bytes each, and each edge looked at all crowded cells. The first is quadratic in a crowd: a study of 25d9a97 measured
22 ms per tick for an event of 50,000 (not repeated). Both also grow with the world, since 10 million entities make every cell crowded.

A cell now keeps one byte per entity, its tile. A view selects 64 rows with two table lookups, and counts bits for an edit's position. Tile counts are incremental, and a session rechecks only
the tiles that bound its view. The bytes sent are the same.

`feed_benchmark`, one of 12 feed nodes, side by side with 6 to 8% stolen time, single runs:

| Players / crowd / added entities | Feed before, ms | After, ms | Bytes per tick |
| --- | --- | --- | --- |
| 40,000 / 0 / 0 | 1.0 | 0.9 | 30 kB |
| 100,000 / 15,000 / 0 | 3.7 | 3.1 | 230 kB |
| 250,000 / 25,000 / 0 | 10.8 | 9.2 | 700 kB |
| 250,000 / 25,000 / 10 million | Unfinished after 200 s | 32 | 616 kB |

The wrong guess was that the scan dominates at the target's event. Of the 9.2 ms, selecting rows takes about 0.3 and writing edits 1.0. The rest is flat: hash lookups, sorting and copies, in
proportion to the changes and the edges. The bytes stay quadratic in the event, because each of its servers has sessions all over its site. Only assigning sessions to servers by position would change that.

The large world still misses the tick with 12 feed nodes, at 11% stolen time. Its 32 ms are cache misses, of which about 13 are passes that each tick makes over all 21,000 sessions and all views of crowded cells:
rechecking tiles 2.6, reading avatars 3, collecting views 3.8, and `write_changes` with its lookups 3.2. The next step is to visit only the sessions that have moved or whose cells have lost an entity.

Not built: edits per tile, which all views could share. Half of the moves cross a tile, so each view would still need its own insertions, and the edge would have to track its tiles.

With 12 edges that each saw a million entities, their subscriptions outlasted the election timeout. A tick's subscriptions are therefore also limited by the entities that they load.

## Following the changes only, on several threads

The passes above are gone. An avatar marks its tiles when it moves, when one of the cells that bound its view loses an entity and too few remain, or once per retention period. Each view lists the avatars that
depend on it, and a cell is written only if its entities or marks have changed. The search for an avatar's disc starts at its previous size, which takes two steps instead of about eight, with the same result.

A crowded cell is now read only when a disc reaches it. At 0.125 entities per m² that is 1 to 4 of a session's 25 cells, and reading all 25 was the 500 ms in a burst of joins.

| One of 12 feed nodes at 250,000 / 25,000 / 10 million, one thread | Feed per tick | Bytes per tick | 372 subscriptions |
| --- | --- | --- | --- |
| Before | 26.8 ms | 616 kB | 1,142 ms |
| After | 13.0 ms | 617 kB | 645 ms |

These are CPU times of `feed_benchmark`, single runs at load averages of 25 and 60. The parts were not measured separately.

The edges are also divided among independent builders, one per thread of the pool. Dividing the work by cell would encode each cell once, but leaves the avatars' 25 acquisitions and releases serial, and needs each
update joined from pieces. A builder instead reads all of a tick's changes, and loads its own copy of the cells that it shares with another. To limit that, a builder gets at least 8 edges before the next is used,
and up to 4 edges of a site stay together.
