# A voter that moved beside a dead one never passed its gate

**Found by** an independent tester (a model), on real processes.

**Symptom.** With one of three voters dead, another was stopped for 3 s and started at a new address. Play stopped until the dead one returned.

**Cause.** After that inactivity, the gate needs a report from every edge. Edges learned addresses only from updates, which need a commit.

**Fix.** A node refreshes the addresses every 100 ms without entries too, and its pongs carry the members from a change until the next entry.

**Test.** `test_a_voter_moves_beside_a_dead_one`.
