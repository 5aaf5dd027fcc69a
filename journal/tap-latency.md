# Tap latency

## Problem

In the connected city (5 voters, 12 learners, 2 to 3 ms per hop), a tap took 84 ms on average without any added slack,
and about 70 ms on one machine. Each millisecond saved can be spent against freezes.

## Where the time goes

Only the total and the commit were measured in the city. The other rows follow from the settings.

| Stage | Mean |
| --- | --- |
| Radio uplink | 5 ms |
| Wait for the tick's batch | 8 ms |
| Backhaul, learner and leader, with the batch's margin | 10 ms |
| Batches that miss their seal (the remainder of the total) | 5 ms |
| Least presentation delay | 44 ms |
| Rounding up to the display's refresh | 8 ms |
| Latch time, and the lag of the learner's clock | 4 ms |

The presentation delay contains the commit (5.4 ms, p99 12 ms), the commit notice (2 ms, directly from the leader),
applying and feeding (4 ms), the backhaul (7 ms), the edge's poll (2 ms) and the downlink (5 ms). The other 29 ms are
slack. A faster feed therefore adds slack and does not shorten a tap, so we changed only the way to the seal.

## Batches

An edge aimed one batch per tick to reach its feed node 3 to 7 ms before the seal. A learner's clock trails by one hop,
it holds commands for 1 ms, and the leader is another hop away, so many batches missed by a whole tick.

The table gives the simulated time from a tap to its seal, mean / p99 in ms: one seed, 3,240 taps of 60 players, and 0.5 to
6.5 ms of backhaul. A temporary patch added the hops (1.5 ms and an exponential 0.8 ms) and stalled learners for 6 ms and
voters for 2 ms after each entry. Equivalent variants differ by up to 2 ms, through the phases of the polls.

| Batches | Messages per second of a busy edge | No hops | Hops | Hops and busy nodes |
| --- | --- | --- | --- | --- |
| One, aimed at the seal | 60 | 23.9 / 37.6 | 27.4 / 50.3 | 27.2 / 51.3 |
| **At the next poll, at least 7 ms apart** | 125 | 23.3 / 37.9 | 26.1 / 41.5 | 26.5 / 44.0 |
| At every poll | 250 | 21.5 / 35.7 | 24.3 / 39.2 | 24.0 / 40.8 |

The city's learners already use half a core on one thread, so we did not take the last 2 ms. The chosen row needs no
clock. In `benchmark logic` with 87 edges per learner, it raised a learner from 0.60 to 0.62 cores (one run each).

## What gained nothing

- Forwarding the queued commands before a node applies an entry: 26.4 / 44.1 instead of 26.5 / 44.0.
- Forwarding after 0.3 instead of 1 ms, with batches at every poll: 25.0 / 39.4 instead of 25.3 / 41.9.
- Real processes on a shared machine: the noise was several times the effect.
