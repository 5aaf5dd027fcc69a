# Testing the quorums against rollbacks

**Problem.** The simulator could only restart a process on an old disk, so every rollback passed through the rejoin gate. A leader that continues
within its term, which is what the [quorums](quorums.md) exist for, could not be drawn. A reviewer (a model) who wrote none of the consensus code did this work.

## Copying a running process

| Option | Result |
| --- | --- |
| A copy constructor for `LogicNode` | Rejected unbuilt: libraft's state is opaque. |
| **Record a process's inputs, and replay them into a new node** | Chosen. A replay must send as many bytes as the original did. A seed costs 0.6 s of CPU, as before. |
| Hide the rollback by shifting the recorded times | Rejected unbuilt: a changed timestamp can change the replay. |
| **Rewind both clocks, and shift the peers' timestamps from then on** | Chosen. The detectors stay enabled, and notice nothing. |
| Checkpoint real processes with Debian's CRIU 3.17 | It fails on the test kernel's vDSO. A real leader's fork within its term is therefore untested. |

The outage definition now follows the quorum and the gate, in code that shares nothing with the product. It excuses one wait that the design implies: after a leader's rollback,
two of six voters can hold each branch, so that an election needs all five others.

## Planted bugs

Failures among seeds 1 to 100 at ed90032, without seed 45, which failed anyway: no hash in appends 21, longest branch wins 4, no confirmation 3, and 12 for a majority of five
voters (not corrected for that seed). No hash in replies was found by none, until a rollback's partition could be one-way. No seed finds a missing joint quorum, so that is no planted bug;
`consensus_test` and the [model](quorum-model.md) cover it and the gate's rules on terms.

## Batches

No batch lost an acknowledged input. The first row also had the simulator of ed90032.

| Commit | Voters: first seed, count | Failures |
| --- | --- | --- |
| 9ce3e4d | 4: 1, 300. 6: 1, 300. 3: 1, 150. 5: 1, 150. | 5 stops: three of A, one of B, one of C |
| bb1628f | 4: 1000, 700. 6: 1000, 500. | 3 of A |
| 392ac10 | 4: 40000, 1,500. 6: 10000, 1,500. 5: 20000, 800. 3: 30000, 800. | 15 on four voters, and D. We opened four of the 15: two look like A, and two have inputs unacknowledged after a cold copy without `recover` and were not traced. Of the other 11, all have an empty disk. |
| b148494 | 4: 100000, 1,500. 6: 200000, 1,200. 3: 300000, 800. 5: 400000, 600. | E and F |
| 018e284 | 4: 500000, 1,500. 4: 510000, 1,500. 6: 600000, 1,500. 3: 700000, 700. 5: 800000, 700. | 5 of F, which pass with its fix |

That is 7,000 seeds on four voters, 5,000 on six, 2,450 on three and 2,250 on five, against a target of 20,000, 20,000, 5,000 and 5,000. Two later batches were stopped
unfinished for lack of CPU, so only the 400 seeds of `simulator_test` have run with the fix of F.

| | Cause | State |
| --- | --- | --- |
| A | Beside a dead voter, one of four with an empty disk never got the cluster id, which needed three replies. | Fixed |
| B | A leader that was rolled back by 4 s led for good: its followers had compacted their logs, saw no divergence and kept answering. | Fixed |
| C | After a fork, the gate chose the longest branch, and a node with commits on the other one looped. | Fixed |
| D | Seed 30539 on three voters stops while one is isolated, just after the duplicate of another has stopped. The third takes the duplicate's other clock for lost time, and enters the gate. | Open: `ThreeVotersKnownIssue.*` |
| E | Seed 300403: the simulator emptied a learner that held the only recovered log. | Fixed in the simulator |
| F | [An edge never followed a recovery](bugs/restore/edge-started-before-a-recovery.md). | Fixed |

Further batches ran on f724cab, from the seeds 3000000, 4000000, 5000000 and 6000000. They had 1,000, 5,000, 1,000 and 4,000 seeds on three, four, five and six voters. None lost an input.

| Seeds | Cause | State |
| --- | --- | --- |
| 3000654, 4002954, 6001670 | [A corrupt incarnation file](bugs/restore/corrupt-incarnation-file.md) | Fixed |
| 6000916, 6002936 | The only holder of a recovered log is isolated before any voter has copied it. The others must wait, and the simulator does not count that as an outage. | The checker now does. No protocol could continue without losing that log's commits. Play must still resume within 5 s of the holder's return. |
| 6002949 | One voter is dead, one is isolated, and two restart 17 ms apart. The checker counted the first as ready for an entry that it had copied in its gate. | Fixed in the checker. The manual lists this wait. |
| 6003368 | Beside a dead voter and a stalled disk, a rollout restarted three voters without an election between them. Each gate waited 0.3 to 0.9 s, so a join took 2.1 s. The simulated operator did not wait for a leader, as `/readyz` does. | Fixed in the simulator's procedure |

Each row of the next batches continues the seeds of the one above, from 9200000, 9000000, 9300000 and 9100000. None lost an acknowledged input.

| Code | Seeds on three, four, five and six voters | Failures |
| --- | --- | --- |
| 3cf7ff5 | 500, 2,400, 500, 2,400 | 9101336, 9101867, 9300403 |
| The same with the corrections above | 300, 1,200, 300, 1,200 | None |
| d34a41b with the fix of 9101867 | 400, 1,600, 400, 1,200 | None |
| f73dde1 | 200, 800, 200, 800 | 9105207 |

With the batches on f724cab and before, that is 4,850, 18,000, 4,650 and 14,600 seeds, on many different commits.

| Seed | Cause | State |
| --- | --- | --- |
| 9101336 | A stop that the corrected checker and procedure no longer show. It was not traced separately. | Passes |
| 9101867 | [A second recovery after a corrupt incarnation file](bugs/restore/corrupt-incarnation-file.md) | Fixed |
| 9300403 | A client woke from a suspension during a recovery, and a new frame arrived before its first refresh. It took that for a paused display, switched at once, and its report dated the switch 14 ms early. | Fixed: such a switch waits 45 ms after the device has resumed. `SuspensionDuringARecovery.*` |
| 9105207 | First read as a documented stop that the checker should excuse, which was wrong. A follower's clone, whose clock had lost 553 ms, passed the gate and stopped. Two voters took the original's clock for a loss of their own time. With two of six cut off, no majority could refute that, so both entered the gate for 4.2 s. | Fixed: the clock of a superseded process raises no suspicion. `SixVoters.*` |

The last fix leaves D open. There the duplicate never passes the gate, so nothing marks either process as the earlier one.

The next batches ran on an oversubscribed machine. None lost an acknowledged input.

| Code | Voters: first seed, count | Failures |
| --- | --- | --- |
| e6bce1f | 3: 9201400, 200. 5: 9301400, 400. 4: 9006000, 1,000. | None |
| e6bce1f with the two fixes above | 4: 9007000, 1,100. 6: 9111100, 600. | 9007463, 9007592. Both also fail on e6bce1f. |
| c808d1e8 | 6: 9120000, 4,800 | None |

That makes 5,050, 20,100, 5,050 and 20,000 seeds on three, four, five and six voters. These totals include the seeds that failed, and many commits.

| Seed | Cause | State |
| --- | --- | --- |
| 9007592 | By its trace, D on four voters. One voter is paused, and a duplicate of a second runs for 60 ms. The leader hears it and then the original, and enters the gate, while the fourth restarts on an empty disk. Play stops until the paused voter resumes, 4.4 s later. | Open, with an expected-failure test. |
| 9007463 | All voters restart, one stays dead and one has an empty disk. Frames resume 1.3 s after the third voter starts. A player's radio fails 0.7 s later, which is 9 ms after the limit of 2 s, and an input of the outage is still unacknowledged. | Open, with an expected-failure test. Why those 0.7 s did not suffice is untraced. |

## Real processes

Each node ran in its own network namespace. Four clients recorded their acknowledgements, and every frame's digest of taps was checked against them. All runs shared a busy machine.

| Trial | Result |
| --- | --- |
| Four and six voters; leader and follower; an old disk, a paused image of 2.2 s and of 5 s, and a running clone; then only lagging voters and no edge in reach | 17 of 17 runs lost nothing, committed nothing in the partition, and resumed within 0.4 s of its end. An image is the original process, while a second one on a copy of its directory acknowledges. |
| Six voters in three zones with round trips of 10, 20 and 30 ms, one edge down; a zone is lost | No missed refresh in 3 of 4 runs. The fourth missed 6 of 1,082, while its clients overslept 3 and the emulated router lagged by 27 ms. Four more runs with 26 to 37% of stolen CPU time missed 0 to 9 more than they overslept. |
| Then a further voter pauses or reboots for 3 s | Play resumed 0.56 to 0.71 s after its return, in 8 of 8 runs. 25d9a97 never resumed, in one run. |
| A power loss, and the leader never returns | Play resumed after 1.7 s. |
| Two or three never return, and two survivors lag by 2 s | `recover` lost nothing, and play resumed 0.7 s after the start. |
| Four never return | `recover` named the possible loss and refused `--confirm`. After `--accept-data-loss`, every client got `session_rolled_back`. |

Those runs used 392ac10 and b148494. On 90105cc, four of the rollbacks and the recovery passed again. A further zone loss there missed 27 refreshes and overslept 15,
with 2% of idle CPU, and resumed after a reboot in 0.93 s. That a zone loss costs no frame still needs a run on an idle machine.
