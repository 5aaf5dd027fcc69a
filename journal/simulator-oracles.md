# Oracles for restarts, restores and divergence

## Problem

The simulator compared acknowledgements with the session table's `input_sequence`. A restarted client resets that field,
and a restore rolls it back, so the check would have had to trust the mechanisms under test. Planted bugs were branches
in six product files. Every crash was a power loss, and a node that exited on a `DiskError` counted as a fault, which
could excuse the outage that it caused.

## Decisions

| Decision | Alternative, and why not |
| --- | --- |
| Wrap each node's rules and record the inputs that reach them. A session's record must be a prefix of each process's inputs, in order. | Extending the session table check by the incarnation number trusts the table. |
| A restarted process is a player of its own with the same credentials | One history per session would need its own checks for sequences that start again. This way the join limit and the digest check apply unchanged. |
| An exit or halt that no injected fault explains fails the seed | Counting it as a crash hides a healthy node that foreign data or a diverged peer has stopped. |
| A slow snapshot link charges a time per chunk, and stays slow | A byte rate that makes a 1.5 kB snapshot take 70 ms leaves too little for the log itself. The snapshot fits one chunk, so only the consensus tests cover longer copies. |
| Plant bugs with forged replies, a lying record, rewritten inputs and settings | Only `no_epoch_check` needed a seam. Rewriting the epoch in the attach command would have attached another instance, not revived one. |

## Planted bugs

Seeds 1 to 300 on 3 voters. The ten new kinds of fault dilute the others: `no_rejoin_gate` failed 19 of 200 seeds before,
when it also let an empty disk vote.

| Bug | First failing seed | Failing seeds | Detected by |
| --- | --- | --- | --- |
| `no_input_deduplication` | 1 | 281 | The applied inputs |
| `switch_to_older_tick` | 1 | 290 | The order of displayed ticks, or a frame's inputs |
| `acknowledge_before_commit` | 6 | 47 | Unequal state hashes |
| `no_lease_expiry` | 6 | 20 | An instance that remains after all players have left |
| `no_epoch_check` | 10 | 9 | A revived instance in the log |
| `no_rejoin_gate` | 12 | 7 | A truncation of committed entries, or unequal state hashes |
| `old_disk_skips_gate` | 12 | 2 | The same |

## Bugs found

| Symptom | Cause |
| --- | --- |
| The tier never returned after a restart 3 ms after a voter's removal | The removal's commit was not durable, so the gate awaited the removed voter. |
| An input was acknowledged at a tick that the player had displayed without it | A restored log applied inputs in repeated ticks, before an edge's report had advanced its clock. |
| Predicted frames for seconds after a cold restore | The restored log repeated a term, and so a clock epoch. |
| 7 s without a frame or an event after a cold restore | Edges passed the restored log's interim clock to their clients, whose next frame was then 430 ticks away. |
| A tap displayed, rolled back and applied again, without an event | The client checked only its acknowledgements for a rollback, not its frames. |
| Unequal states after the restore of a backup | Loading a snapshot moved overdue timers to the next tick, which changed their order. |
| 2 to 4.5 s without frames or acknowledgements after voters were replaced | Learners that answered but were cut off counted as usable feeds, and a stale node's membership replaced the current one. |
| A duplicate edge took a live site's entry | A renewal was sent once per 500 ms, and three in a row were lost. An unanswered one now repeats every 100 ms. |
| A duplicate took the entry of an edge that had just restarted | Both waited for the predecessor's lease. An edge at the owner's address now gets it 0.5 s earlier. |

Reading the design for the oracle found one more: in a tie between a diverged leader and one follower, the leader's hash
was committed, which would have halted every healthy node for good.

## Wrong oracles

| First rule | Counterexample | Rule now |
| --- | --- | --- |
| A diverged node halts | Its state equals the others' again once the avatar leaves, or after a snapshot copy or a restore. | It halts unless its hash converges. Its snapshots from before that may be replayed. |
| A session whose opening is rolled back ends | A join that is still pending opens it again, and nothing was acknowledged. | It ends unless it is opened again. |
| Only a lost acknowledged or displayed input may end a session | The client has received the frame and not displayed it yet; or a cold copy holds an uncommitted input that the abandoned history had dropped. | Both may end it. |
| A state tick above the last old tick shows the restored world | The ticks that the log skips show the state before them. | They count as rolled back. |
| Edges follow replacements at any pace | Four replacements took 90 ms, and a dial takes up to 400 ms. No edge can follow that. | The operator waits for the edges between two replacements, until each is beyond its own tick: after a restore, the log is behind them. |

## An empty voter without an id

Seed 50555 on 5 voters elects no leader for 5 s. Voters 4 and 5 restart on empty disks while 3 and 4 cannot send to 1
and 2. Voter 5 reaches every voter, so 1, 2 and 5 count as a quorum. Voter 4 could not learn the cluster id from a
majority, so it did not answer voter 5's rejoin gate. An empty node now answers without an id.

## Stricter oracles

| Before | Now |
| --- | --- |
| After a restore, any reason could end a session. | Only `session_rolled_back`, unless another process exists. Each start must say rightly whether it resumed. |
| A cold copy could revive inputs up to 30 ticks beyond the time since its last commit. | Up to the highest tick in the copied logs. |
| A diverged node could apply 300 entries, and any number without a quorum against it. | 120 in any case. |

`no_epoch_check` and its seam in the product are removed. `invariant_checker_test.cpp` shows that the check for a revived
instance fails. Of 200 seeds on 3 voters, 28 abandon a command and 24 reach an undecided dispute.

The first version of these oracles failed 6 of 2,800 runs. Five took the independent removal of a learner for the effect of an
abandoned command. In the sixth, a partial partition kept the third voter from a diverged leader. That dispute is undecided,
and so an outage, although the two healthy voters could exchange messages. Passing leadership on would shorten it; not built.
That correction also excused the time in which a diverged leader is paused and cut off, although the others elect a new one.
It now counts only running leaders.

## A restart between two samples

Seeds 713286 and 714963 reported gaps of 2.67 s against the limit of 2 s. In both, a cold copy restarts every voter while
the serving edge is cut off from the logic tier. The client [waits 2.5 s](thrashing.md) for its feed, as the limit of 5 s after
a restart of the tier allows, and had frames again 2.82 and 3.02 s after the restart. The monitor samples every 10 ms and
the copy takes no time, so no restart was recorded. It now also samples when the last running voter crashes.

The first guess was a regression in the client, but 8e66361 fails both seeds too. Two alternatives were rejected. Sampling at
every crash would also grant 5 s to the immediate restart of one voter while another is isolated. A downtime for the copy
would remove the immediate restart from the faults, and miss a random restart that is shorter than 10 ms.
