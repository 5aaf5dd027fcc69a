# Indexed inputs

## Problem

An input took 14 bytes beside a payload of 8 on average. At 100,000 players the leader sent 267 Mbit/s to four followers, against a
limit of 200. The same link bounded [the drain after an outage](tier-restart.md#pacing-a-backlog).

## Options

Rates are the leader's at 100,000 players with a crowd of 15,000. Only the first and last rows were measured.

| Option | Leader | Drawback |
| --- | --- | --- |
| DEFLATE | 6% less | Session ids are random. |
| A replication tree with two copies per node | 138 Mbit/s | Six learners would relay 69 Mbit/s beside a feed of 112, and a failure adds a hop to each commit. |
| A dictionary on each connection | About 145 Mbit/s | One hash lookup per input and link |
| A stable number for each session | The same | A new snapshot format, whose migration must agree between snapshots of different ticks |
| The session's table index, in order of arrival | 170 Mbit/s | |
| **The same, sorted** | **147 Mbit/s** | The leader sequences in 2.7 ms per tick instead of 1.4. |

An entry shrank from 143 to 75 KB. Applying it became no faster: the saved hash lookup had been prefetched.

## Why an index is safe

The session table's order follows from the log alone, and closing a session moves only the last one. The leader knows the table before
its entries in flight, so it uses the old encoding whenever those could matter:

- They close or resume the session, or it could expire in them.
- It lies so near the table's end that their closes and expiries could move it. That is 1.6% of the sessions per entry in flight.
- They hold a part of a restore.
- An entry was discarded, after which the sequencer accepts repeats.

The sequence could then be implicit. We keep its low byte, at 9% of the size, so that every replica still checks that an input is the next.

Sorting would let an older session win every tie within a tick, so the direction alternates. The order of arrival that it replaces
depended mostly on the edges' batches of 7 ms.

The state hash does not cover the table's order. A replica with another order would apply inputs to the wrong avatars, and halt
at the next checkpoint, because its entities then differ.
