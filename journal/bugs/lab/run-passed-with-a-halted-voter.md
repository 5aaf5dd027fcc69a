# `run` passed although a voter had halted

**Found by** an independent model's test of the operator's tools.

**Symptom.** With rules that keep a counter outside the world, a restarted voter halted as `diverged`, and `run` and `check` printed that all promises held.

**Cause.** A fault's record ends when the process starts, and nothing looked at the nodes' state at the end.

**Fix.** A logic node that has halted at the end is a failure of the run, like a process that has exited.

**Test.** `operations.test_a_run_fails_if_a_restarted_voter_has_halted`.

**Open.** A node that stays in its rejoin gate, or an edge that never becomes ready, fails a run only through the players' gaps.
