# The leader's sample made serial rules diverge

**Found by** a tester of [the entry budget](../../entry-budget.md), on real processes.

**Symptom.** Rules that cache `find_nearest_at_tick_start()` per tick ran on 0.6.0. With five players, each leader now diverged in turn, and play stopped for good.

**Cause.** The leader sampled the inputs of all rules, in a world that no entry has: the next tick, with the start of the last one. Only thread-safe rules have agreed to additional calls.

**Fix.** Only those are sampled. For others the last applied entry serves as the sample: the next has at most the inputs that take four ticks at its cost. The growth limit of 0.6.0, 256 inputs or four times a measured entry, is back for them.
A sample in a faithful world was rejected, since a counter would still see the call.

**Cost.** The first entry after a jump takes its full time, which no design without additional calls or a later commit avoids. 200 players from free to 2 ms: gaps of 0.3, 0.4, 0.5 and 1.5 s while the hypervisor took 30%, against 0.4 and 0.5 s with samples; 0.6.0 had 10.4 s.
To 5 ms: 0.9 s, where 0.6.0 had 21.5 s beside a dead voter. It is a known issue.

**Tests.** `ExpensiveInputs.rules_that_are_not_thread_safe_run_once_per_input` and `.jump_without_samples_*`. `.jump_from_free_to_5_ms_*` and `LogicLoad.inputs_joins_and_batches_*` now declare their rules thread-safe.
