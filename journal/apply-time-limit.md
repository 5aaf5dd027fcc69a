# Bounding an entry by its apply time

## Problem

The least size limit of an entry was 64 KiB, or about 3,000 inputs, whatever they cost. An earlier study measured 40,000 players on real processes:

| Rules | Ticks per second, update p99, elections | The same with a floor of 2 KiB |
| --- | --- | --- |
| 10 µs | 36, 1,179 ms, 0 | 58, 82 ms, 0 |
| 50 µs | 9, 4,705 ms, 3 | 53, 274 ms, 0 |

## Options

- **A lower floor in bytes** was rejected. The limit also bounds the other commands, and the leases of 5,000 servers take 11 kB per entry. A cluster whose commits take over 50 ms
  stays at the floor, and would lose 97% of its capacity.
- **A count of inputs from their measured time** was chosen. Every node keeps the median time per input of its last five entries, so a new leader knows it. The count
  concerns only the leader, so the log's format is unchanged. Until the first measurement an entry takes 256 inputs, since 2,500 at 50 µs last as long as the election timeout.

Inputs get 80% of the time that timers and other commands leave. Late seals, and members that fall 2.5 ticks behind their usual delay, lower that ratio.

## What failed

- The first 256 inputs made the size limit grow during a start, as if full entries had committed. Two tests of a narrow link then reached 596 instead of 750 inputs
  per tick. The controller now ignores those entries.
- Lateness first lowered the ratio to 0.1, and the time of timers was not measured. On cores with 46% stolen time every other seal was late, and a node applied 6,400 of
  150,000 inputs per second while it was mostly idle. Smaller entries cannot cure such delays. The floor is now 0.4, and 0.1 only for a backlog of 250 ms.

## Result

`ExpensiveInputs.ticks_continue_without_an_election_while_inputs_wait` offers 2,000 inputs at once in virtual time: at 50 and 200 µs, beside timers of 8 ms per tick, and
with followers half as fast as the leader. At least 58 ticks per second commit. Followers that are over 2.5 times slower than the leader lag by about 250 ms.

## Timers stay unbounded

After an outage all overdue timers run in one entry, and periodic ones then stay together, which [delays a restart](bugs/state/replay-time.md) at 90% load. A count of
timers in each entry would bound that too. But an input could then see a timer that is overdue, such as an expired item that still exists, and `set_timer` promises otherwise. Holding the
inputs until the backlog has drained keeps the promise, but at 95% load for 19 times the outage. Both were rejected on paper.
