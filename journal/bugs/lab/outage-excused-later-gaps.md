# A logic outage excused every gap for 5 s

- **Found by** an independent model's test of that area.
- **Symptom.** After a pause of the logic tier for 10 ms, `run` and `check` passed a gap of 2.8 s that began 2 s later, and every freeze of a handover in that time. They also passed inputs
  that were never acknowledged, if the player left within 6 s.
- **Cause.** The 5 s were both the limit for the outage's gap and the interval in which it explained gaps.
- **Fix.** For each player, that interval ends with its first frame that proves a commit after the quorum's return, and inputs are due 2 s later. Another player's frames were rejected
  as the proof, since edges regain their feeds at different times. All four commands share `FaultSchedule`.
- **Tests.** `LogicOutage.excuses_*`.
- **Limit.** Prediction and delay let a frame be 1 s younger than its commit, so a gap within 1 s of the quorum's return is still excused.

## Comparison with an independent checker

A script planted one gap of 1 to 400 refreshes, inside a handover's window, before, during and after each of 122 faults: every action on the source, the destination and another edge,
on one, two, three and all of three, four and six voters, and on links. Both checkers judged the 1,586 histories, and 1,424 verdicts were equal.

| Histories | Case | The independent checker |
| --- | --- | --- |
| 98 | The gap begins 2 s after the quorum's return, when frames have resumed | Excuses it: this bug |
| 52 | The gap has lasted 3 s when a logic or link outage begins | Excuses it, although its limit of 2 s had passed |
| 5 | SIGTERM of the serving edge | Excuses the freeze, although SIGTERM is a drain |
| 6 | Two of five voters fail | Assumes a majority, while five voters need four |
| 1 | A restarted voter's gate awaits the dead one of three | Does not know that this wait is an outage |
