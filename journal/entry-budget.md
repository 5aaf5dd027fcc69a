# One budget per entry

## Problem

Inputs had a limit in bytes and one in time, from the cheapest of five applied entries. Batches had a share beyond both, and joins and closes had no limit in time.
Each could therefore stop all frames: [a jump of the cost](bugs/consensus/cost-jump-stopped-ticks.md) for 10 to 21 s, and [full batches](bugs/backend/batches-collapsed-the-log.md) for half of the time.

## Design

The leader divides the size limit and the time limit among three queues (`EntryBudget`). Nothing in the log changes, so it works in format 8 too.
A batch is indivisible, so its queue takes the excess as a debt. With one debt for the whole entry, taps would wait for batches.
The debt is an estimate [only until its entry is applied](bugs/backend/estimated-debt-blocked-requests.md).

## Knowing a cost before the seal

No measurement of applied entries bounds the first one after a jump: 1,000 inputs per tick at 5 ms are 5 s.

| Option | Result |
| --- | --- |
| Let an entry grow only fourfold, as before | Gaps of 10.4 s at 2 ms and 21.5 s at 5 ms |
| Use the mean or the latest entry instead of the cheapest | By reasoning, the same first entry, and each preemption would delay taps. |
| The leader applies first, and cuts the entry at its deadline | Not built. It adds the apply time to each commit, and needs a rollback of the leader's state. |
| A later entry says how many inputs of this one count | Not built. Followers would wait for the leader's apply and another commit. |
| Run a sample of the queued inputs, and discard its changes | Chosen. No gap in either case. [Only thread-safe rules permit it](bugs/state/sample-ran-serial-rules.md); the results below date from when all were sampled. |

A sample runs when its input arrives, not at the seal, and again if it is unexpectedly slow, since preemption rarely hits both runs. Samples only end an entry that they put at over four
ticks: a rare costly input would otherwise cut most entries short. The estimate rises once the last sample and the last entry agree, which neither a preemption nor one costly input causes.

Joins, closes and commands are not sampled, since they need changes of the state before their call. Their count grows from 16 by doubling.
Inputs double too, from 2 ms of estimated time, because a small entry fits into one time slice of a shared core.

## Results

Real processes on five cores. The hypervisor took under 1% before, and up to 24% after.

| Case | Before | After |
| --- | --- | --- |
| 200 players, from free to 2 ms | Gap of 10.4 s, 2 elections | No gap, no election |
| The same to 5 ms, beside a dead voter | Gap of 21.5 s | No gap |
| Six voters at 200 Mbit/s, 8 producers | 48% of the frames, 13 elections, 11 batches/s | All frames, none, 30 batches/s |
| 16 producers | 50%, 11 elections, 17 batches/s | All frames, none, 31 batches/s |
| 48 producers | | All frames, none, 32 batches/s |
| Four voters at 100 Mbit/s | | All frames, none, 30 batches/s |
| Six voters at 2 Gbit/s | 60 batches/s | 60 batches/s |
| 500 joins of 2 ms, six voters | The run failed: 489 played after 30 s | No gap, no election |

## Cost

`benchmark logic --voters 3 --duration 15` has 40,000 players. Four runs of each build alternated on five cores of a busy machine, and all applied every input.

| | Before | After |
| --- | --- | --- |
| Commit latency, median (ms) | 1.23, 1.33, 1.91, 1.22 | 1.46, 1.46, 1.36, 1.24 |
| Commit latency, p99 with the start (ms) | 1.9, 2.6, 15.5, 5.0 | 169, 7.5, 6.1, 6.4 |
| Seal to arrival, p99 (ms) | 13.2, 14.1, 49.3, 15.8 | 23.4, 15.0, 26.8, 32.4 |
| The leader's sequencing per entry, one run (ms) | 1.43 | 1.57 |

The 169 ms were not traced. With rules of 10 µs on one voter and three threads, which is at the limit of those cores, the old build applied 142,400 and 154,400 inputs per second, and the new one 145,700 and 154,600.

A herd of joins takes one more tick for each doubling beyond 16. The rules now see calls that do not count, so the simulator's ledger had to learn to skip samples.

## Hosts that lose time in slices

The same benchmark ran with each voter stopped for a quarter of the time, in slices of 5 to 40 ms. With rules of 2 µs neither build keeps up: the old one applied 126,700 and 120,700 of 152,500 inputs
per second, and the new one 121,000 and 115,300. The leader misses 10 ticks per second, the size limit falls to its minimum, and the figures fit a time limit at its floor of 40%.

Giving an entry the budget of up to three missed ticks showed no gain, and was not kept. The hypervisor took a further 14% in these runs.

| Inputs per second, two runs | Without | With |
| --- | --- | --- |
| Free rules | 154,300, 145,400 | 152,300, 154,100 |
| 2 µs | 96,700, 116,900 | 106,900, 110,100 |

The loss is probably real. Later, eight alternating pairs with 2 µs applied a mean of 104,200 inputs per second before the budget and 86,700 with it, and all eight were lower, while the hypervisor took 13%.
At 7%, two runs before had 111,900, and four with it 109,200. One suspect is that cold caches lengthen every sample, so that each preempted entry raises the estimate.
Raising it only for a fourfold rise gave 115,300 in four runs. Runs differ by up to 25%, so that proves nothing, and it was not kept.

## What remains

Timers lower the time limit, but [are not bounded](apply-time-limit.md#timers-stay-unbounded). A batch is not divided either. Both were considered again, and each option changes what released rules observe:

| Option | Why not |
| --- | --- |
| A count of timers per entry | An input would see an overdue timer, and `set_timer` promises the first entry at or after its tick. |
| The same, and inputs wait for the backlog | Periodic timers that fill the ticks would starve the inputs. Timers of one tick would see different ticks. |
| The rules stay at one tick while several entries run its timers | The ticks of acknowledgements, commands and events would differ from `World::get_tick()`. |
| Separate entries for the ticks of an outage | At 95% load that takes 19 times the outage, whereas one entry lets periodic timers skip periods. |
| A batch in several entries | Inputs would run between two of its commands, and a backup could hold half of it. |

The work that a join causes in the feed is not measured. A feed node that postponed arrivals would build other versions than its peers, and an edge takes a session that is missing from a later version for a detached one.
