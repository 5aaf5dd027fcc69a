# The size of a run's summary, and the causes of gaps

## Problem

A late host's summary took 2 to 8 MB, against 50 KB, so the worst hosts' results could not be collected. Merging only the
others turned a p99 freeze of 200 ms into 50. The target is 150 KB for 400 players and 120 s, with every figure exact.

## Options

Faults of other hosts are known only at the merge, and can start at any microsecond. Whether a gap is a missed refresh or
a recovery therefore cannot be decided earlier, and the summary must keep every gap.

- **Totals for the gaps that no fault can explain** were not built. A `handover_*` fault may hit any server from its start
  time on, which is when most gaps occur.
- **Columns of differences under gzip** were estimated at one byte per gap, or about 500 KB for a host that stalls ten
  times a second.
- **Chosen: one symbol per refresh, under an arithmetic coder** that mixes six contexts. Players are sorted by the phase
  of their display, so a stall looks alike in neighboring rows. Whatever the symbols do not imply is stored as a
  difference, so any history survives. Late decodes are kept only inside handover windows, and only a player's first
  unacknowledged input, since neither changes a figure or a verdict.

| 400 synthetic players for 120 s, each with a handover every 20 s | Size |
| --- | --- |
| Ten stalls of the host per second, of 10 to 50 ms | 68 KB |
| Every second refresh missed | 31 KB |
| Each refresh missed independently with a probability of 5% | 137 KB |

The target does not hold for every history, and cannot: independent misses at 50% have an entropy of 360 KB. Exactness
comes first.

## Causes

A gap has one cause, chosen at its end, since a stalled edge reports its delay only with the next frame. The edge's
lateness flag was replaced as evidence by each frame's own delay: the flag lasts 250 ms and covers every session of a
worker. A client cannot tell its radio from the network, so only the load generator reports `radio`. When one machine
stalls both an edge and its players, the edge is blamed.
