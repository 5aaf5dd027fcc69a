# Quorums that share two voters

**Problem.** A return to a memory snapshot with running clocks looks exactly like a pause. Majorities share one voter, so one such rollback can erase a commit.
Four releases added detectors: a [record in shared memory](intact-disk-record.md), clock offsets, and a wait for every edge that held a lease. Four known issues
still lost acknowledged inputs, and the detectors stopped play although a majority ran: after a zone loss, a pause of 3 s and one stopped edge sufficed, and
after a power loss four of five voters never resumed.

## The argument

Let Q be `(N + 3) / 2`, so that any two quorums share two voters, of which one is honest. Raft's proof needs three more things that a rollback breaks.

1. *A position names one entry.* A reverted leader appends twice at one position, without an election. The hash chain restores the property for (position, hash).
   An honest voter never changes its branch within a term, so at most one branch of a term commits beyond their divergence.
2. *The longer log of a term contains the shorter.* Not for branches. A committed branch has an honest holder in every election quorum, which describes it. Its
   holders, its leader and the silent voters are then a quorum, so the candidate waits. With all logs known, at most one branch reaches that count, so some candidate wins.
3. *A voter remembers its promises.* The one rolled back voter need not. The gate makes restarts cheap in that budget: it finds a holder of every commit, and the term
   before every vote, because a pre-vote now stores the candidate's term. Its second round stores a later term on those voters, which voids stale acknowledgements.

A reverted leader can also begin two membership changes, whose new quorums share only itself, so a change needs both quorums. [The model](quorum-model.md) checks all
this, and lists seven defects that it and its review found in the design.

**What is impossible.** With three voters and one dead, a restart equals a rollback of commits shared only with the dead one, so the survivors wait. With four and one dead,
a reboot of the other three equals two old disks beside a lagging voter. We resume there, since a power loss is far likelier. The previous release waited, so this one case
became a possible loss; edges' reports and the detection of empty and copied directories still narrow it. An isolated image of a single voter has the original's state and inputs,
so it acts alike. If a quorum diverges alike, agreement is the only measure of correctness that a node has.

## Alternatives

The first three rows come from the design study's sampled model, which we did not rerun; the new model repeats their results.

| Option | Result |
| --- | --- |
| Majorities with more detectors | Loses after one rollback with three, five and six voters. |
| Five voters, commit 3, elect 4 | Suits rollbacks at a restart. A reverted leader needs no election, and commits two entries at one index with disjoint followers. |
| A hash chain alone | Detects the fork, but the longer branch still wins. Refusing every other branch deadlocks. |
| Three of three voters | Safe, but released clusters would stop with one dead voter. They keep their majority. |
| Delete every detector | Three voters would lose inputs that they keep today, and so would two simultaneous rollbacks of more. The detectors that refuse stay. Those that admitted a node are gone. |
| Cap match indexes, so that libraft's majority equals Q | Every reply needs a lie. We reset the library's commit index instead, count in `RaftLeader`, and hold votes in `VoteTally`. |
| Chain across terms | Nodes upgrade with snapshots at different indexes and without hashes. Each barrier therefore restarts the chain, and holds its predecessor's hash as data. |
| Replicate to a voter until its removal commits | libraft cannot, without a second entry. It is asked for its vote, and a later leader commits without it. |

Deleted: the record for several voters and its file of generations, the wait for lease holders and the log that was kept for it, the inference of restores, the step
of 1,024 terms, and provisional voters, which joint quorums subsume. The consensus code did not shrink: the chain, the branches and `recover` outweigh that.

## Evidence

`consensus_test --gtest_filter='*Rule.*:HashChain.*'` runs one schedule per rule twice. The cluster survives it, and loses an applied entry with the rule disabled.
For the pre-vote's term and the confirmation, the tests show only the changed behavior. `RandomRollbacks` replays a process's calls to restore true memory snapshots.
With five voters and 300 seeds, it lost entries in 205 seeds without append hashes, 34 with majorities, 21 without reply hashes, 5 without the branch rule and 1 without
joint quorums. With all rules, seeds 1,001 to 1,400 pass on each of four to seven voters, as they do in `RandomFaults`.

## What failed

| Symptom | Cause | Change, and its own gain |
| --- | --- | --- |
| A reverted leader led forever. | We ignored acknowledgements of entries that it lacked, but counted them as contact. | It steps down. With the next two changes, stalls fell from 2 to 0 in 1,200 seeds. |
| Followers with the committed branch ignored such a leader. | We took its uncommitted entries for a fork of commits. | A divergence within the term ends the term first. |
| A gate looped. | It copied the longest branch. | A copy that meets another branch stops, and leaves the choice to an election. |
| With syncs of 300 to 600 ms, five voters committed 1,977 of 3,600 entries. | We blamed elections. In fact a needed voter was 1,500 entries behind, and libraft's window of 32 per sync was no faster than the log. | The window is 256 KiB, from 32 to 512 entries. All 60 seeds exceed 2,700. |
| On such disks, elections deposed their own winner. | A retry discarded late votes, and a pre-vote waited for the same sync as a vote. | Late votes count, and a voter ignores pre-votes while it stores its vote. 1 of 1,000 seeds still needs over 5 s, against 1 of 600 before the second change and 0 of 600 with majorities. |
| The median failover of five voters was 202 ms, above its bound of 200. | It awaits the slowest of the three other survivors. | The election timeout is 125 ms instead of 130, which gives 197 ms. |

## Cost

Virtual time, 1,000 commits each, as p50 / p99 in ms. For four and six voters Q is the majority, so only five voters pay for the rule; the others pay for their number.

| Voters | One zone | Three zones |
| --- | --- | --- |
| 3 | 4.4 / 6.4 | 15.0 / 17.3 |
| 4 | 5.0 / 6.7 | not measured |
| 5, majority | not measured | 14.4 / 16.4 |
| 5 | 5.3 / 6.9 | 15.7 / 17.3 |
| 6 | 5.0 / 6.4 | 15.7 / 17.4 |

With four or more voters, a follower also awaits another follower's state hash before it feeds an edge, which three voters need not.
In availability, five voters tolerate one dead voter instead of two, and three wait if one is dead and another restarts.
