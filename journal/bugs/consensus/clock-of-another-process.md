# Another process's clock counted as lost time

**Found by** an independent model's test of consensus, on real processes, and earlier by the simulator's seeds 30539 and 9007592.

**Symptom.** Beside two dead voters of six, one restart on a machine with a longer uptime stopped play until a dead voter started.
A brief duplicate of a voter did the same.

**Cause.** The voters compared the new process's clock with the offset of the earlier one. Refuting that took a majority, to which the
new process could not belong. A duplicate's reply replaced the offset, so the original's clock then seemed to jump.

**Fix.** An offset names its process. That of a process which has not passed the gate is no evidence against another one, and a superseded process
sets none. A new process with another clock counts toward the refuting majority, once another voter has refuted.

The first version ignored a new process's clock altogether, and failed `LostTime.of_a_running_process_awaits_all_voters`: a voter that restarts on
the same machine can be the only witness of a memory snapshot. A boot id in each message would be exact for that, but not for time namespaces,
cloned machines or peers of 0.6.0.

**Cost.** A move suspends the other voters for a round trip, as before. Voters that lose the same time together, and are a majority with one
that restarts, now refute each other. That takes more rollbacks than the guarantee tolerates.

**Tests.** `DeadVoters.*` and `RevertedVoter.is_revealed_*` in `tests/consensus/false_rollback_signs_test.cpp`,
`ThreeVoters.do_not_take_the_clock_of_a_former_duplicate_for_lost_time`, and seed 9007592 in `FourVoters.*`.
