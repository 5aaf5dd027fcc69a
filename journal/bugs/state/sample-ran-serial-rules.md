# The leader's sample made serial rules diverge

**Found by** a tester of [the entry budget](../../entry-budget.md), on real processes.

**Symptom.** Rules that cache `find_nearest_at_tick_start()` per tick ran on 0.6.0. With five players, each leader now diverged in turn, and play stopped for good.

**Cause.** The leader sampled the inputs of all rules, in a world that no entry has: the next tick, with the start of the last one. Only thread-safe rules have agreed to additional calls.

**Fix.** Only those are sampled. For others the last applied entry serves as the sample: the next has at most the inputs that take four ticks at its cost, and further inputs await it. Without that wait, followers that were 1.5 times as slow made the feed lag by 1.44 s instead of under 0.75 s in virtual time. The growth limit of 0.6.0, 256 inputs or four times a measured entry, is back for them.
A sample in a faithful world was rejected, since a counter would still see the call.

**Cost.** The first entry after a jump takes its full time, which no design without additional calls or a later commit avoids. It is a known issue.
200 players went from free to 2 ms, where 0.6.0 had a gap of 10.4 s. The hypervisor took 21 to 36% in all these runs.

| Variant | Gaps (s) |
| --- | --- |
| Not thread-safe, first attempt, without awaiting the limited entry | 0.3, 0.4, 0.5, 1.5; to 5 ms 0.9 |
| Not thread-safe | 0.2, 0.3, 0.4, 0.5, 0.6, 1.1; to 5 ms 0.3 |
| Thread-safe, so sampled | 0.1, 0.4, 0.4, 0.5, 0.7; to 5 ms 0.6 |
| Costly from the start, not thread-safe | 0.2, 0.3, 0.3 |

**Tests.** `ExpensiveInputs.rules_that_are_not_thread_safe_run_once_per_input` and `.jump_without_samples_*`. `.jump_from_free_to_5_ms_*` and `LogicLoad.inputs_joins_and_batches_*` now declare their rules thread-safe.
