# Balancing workers

## Problem

Arrivals filled one worker to a third of its capacity before the next, which saves wake-ups. When the host slowed down, that worker saturated while the others slept. An edge with
150 sessions and two workers, whose two cores each lost 82% of their time in slices of 1 to 10 ms, missed 1.8 to 8.2% of all refreshes with half of the remaining time idle.

## Options

Costs are sessions per edge core against packing to a third. *Paired* runs share five cores at the same time, with two edges and 270 players. *Rush hour* is 2,000 players for 15 s on 32 cores.

| Option | Cost on a quiet host | Kept |
| --- | --- | --- |
| Move a session, or let one thread run several workers | Not built. `Renderer` promises that one thread creates, calls and destroys it. | No |
| No packing | Paired: −21%, at 28% stolen time | No |
| Pack to an eighth | Paired: −18% and −11%, at 21 and 29% stolen. Rush hour: 345 against 393, at 4 and 6% stolen. | No |
| That, and the workers run one after the other on one core | Rush hour: 375 against 393 at 6% stolen, and 410 against 426 at 0.2% | The chain |
| **Pack to 72 sessions, with the chain** | The same limit on a host with frames of 26 µs. Not timed again. | Yes |

A session cannot change its thread, but a thread can change its core. So a worker ends its pass by pinning its successor to its own core and waking it, with warm caches. The successor restores its affinity and its own timer once the
chain is busy for half of the wall-clock time. That recovers about two thirds of the cost of the extra workers. **About 4% remain,** mostly the successor's system calls.

On the slowed host above, with default playout and no other stolen time, the chain with an eighth missed 0.11, 0.44 and 1.27%, against 6.8% with a third. On a host whose frames took 35 to 40 µs, the demand
exceeded the remaining time with any placement: 5.1, 6.2 and 6.4% against 7.7 and 8.9%.

## Wrong guesses

- Counting late wake-ups as the chain's load, with a limit of a third: on a host with 20% stolen time, no chain ever formed.
- A successor that pins itself follows a migrating predecessor one pass late. Pinning by the predecessor gained nothing measurable: −10% in both paired runs, with four workers on contended cores. It stayed, since it never waits for the old core.
- `SCHED_BATCH`, so that the successor does not preempt its predecessor, did not reduce the migrations.
- A ratio of the capacity gave a slow host a second worker at 40 sessions, when it could least afford its polls. Polls and frames slow down alike, so the limit is a count.

## Limits

Up to 72 sessions still saturate one worker beside an idle one, on under about an eighth of a core. A thread that an inline renderer or a codec starts from a pinned worker inherits that worker's single core.
