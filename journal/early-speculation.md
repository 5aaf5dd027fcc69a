# Running inputs before their entry commits

## Problem

With [parallel apply](parallel-apply.md), a node's event loop still waited for the rules. A leader's tick was a chain: sequence, seal, commit, run the rules, commit their writes, build the feed. A follower
could not acknowledge the next entry meanwhile. 40,000 players at 10 µs had an update p99 of 26.6 ms, and the target of 250,000 has about 7 ms of sequencing, 7 ms of rules on 31 threads and 7 ms of
serial apply in a tick of 16.7.

## Options

| Option | Verdict |
| --- | --- |
| Sequencing on its own thread | The sequencer reads the session table, which each entry changes. It needs a copy or a lock, and frees neither Raft nor the commit's latency. Not built. |
| The whole replica on its own thread | Every reader of the state, from the feed's subscriptions to the backend API, would need messages. Not built. |
| Validating on the threads | The set of written ids takes about 30 of the commit's 300 ns per input. The rest is cache misses on records, timers and cells. Not built. |
| **Speculating as soon as the entry is in the log** | Speculation only reads the state. The event loop keeps a consistent state, and sequences, acknowledges and writes snapshots meanwhile. |

## Design

- The speculation is a cache. A transaction is a function of the state, the tick, a session and its payloads, and it commits only if the accepted inputs have the same bytes. So a replaced entry, a refused input
  or a wrong guess costs time, and needs no protocol.
- Timers now run after the speculation, and count as earlier writes. A timer that changes what all inputs read, such as the weather, would make all of them repeat serially. A sample of 16 tasks detects that,
  and the node then speculates after the timers for 60 entries. That pause [now starts at 0 and doubles](logic-tier-profile.md#changes).
- Rules can see an entity whose timer is due. [The manual](../docs/rules.md#thread-safe-rules) states that.
- A long entry no longer blocks Raft, so inputs may take 95% of a tick instead of 80%. A slow follower now acknowledges in time, so the leader also watches how far the voters' hashes trail its own.
- A replay of over 64 entries speculates only after the timers, since a turn of the event loop per entry can cost more than the entry.
- The leader frees its records of applied inputs while the next entry's rules run. That was 1 ms between two entries at the target.

## Stolen CPU time

On eight cores that lost 20 to 33% of their time, 40,000 players at 10 µs got 37,000 to 39,000 of their 154,000 inputs per second before, in two runs. Waking a halted virtual core took milliseconds, the
estimate charged that to each input, and smaller entries then made it worse. The estimate is now the least of five entries, and counts the threads' work instead of the elapsed time. With the first of those changes, three runs applied 51,000 to
97,000, and one with both applied 49,000 while compilers shared the cores. None of these runs is a fair comparison, and none held the load.

## Tests

`ParallelApply.equals_serial_apply_if_inputs_run_ahead_of_their_entry_or_another` prepares the right entry, or one with other payloads, missing inputs or another tick, and writes a snapshot while the threads run.
It fails if the timers' writes or the payloads are not compared. It and the earlier comparisons pass under ThreadSanitizer. `EarlySpeculation` blocks a leader's rules for 300 ms, during which the other voters continue.

## Result

[The runs](logic-tier-on-machines.md) miss their targets. The update p99 of 40,000 players at 10 µs fell from 26.6 to about 25.3 ms, together with the feed's changes.

The looser limit has a cost under overload: more inputs apply, and updates arrive later. `logic_scale.sh overload` with one voter and 20 edges on four cores, one run each, passed both times:

| | Stolen time | Inputs per second | Ticks per second | Update p50 / p99 |
| --- | --- | --- | --- | --- |
| Before | 9% | 6,000 | 57.2 | 15 / 95 ms |
| After | 16% | 11,000 | 57.7 | 42 / 231 ms |

With three voters beside compilers, where the driver did not keep up, it failed with 51.9 ticks per second and no election. It has not been repeated on a quiet machine.
