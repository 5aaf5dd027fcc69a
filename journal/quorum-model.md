# A model of the quorums, and what it corrected

**Problem.** The design in [quorums.md](quorums.md) had only been sampled by a Python model, whose rule on branches was new. That model omitted
`recover`, snapshot copies, torn writes, commits counted by followers, and changes between three and four voters. It found no loss in 20,000 schedules
per configuration; we did not repeat those runs. A reviewer (a model) who wrote none of the consensus code wrote this one.

## The model

`tests/quorum_model` keeps entries in a tree, so that an id stands for a chained hash. Every append, acknowledgement and vote stays in the network forever,
which covers loss, delay, reordering and duplication at once. An entry counts as acknowledged as soon as a quorum has ever acknowledged it, whoever counts.
A clone whose original stays idle is a return to a memory snapshot of any age. After each step the search checks that acknowledged logs do not conflict, and
that the live nodes can pass their gates and elect a leader.

It omits timers, libraft, learners' relays, leadership transfers and the life of a new incarnation. The replies of one round of a gate describe one instant.
States are compared by 64-bit fingerprints, up to a renaming of the nodes.

| Option | Result |
| --- | --- |
| Every vote and acknowledgement in the state | 1,062,539 states for four voters, three entries, one clone and one election. Five voters did not finish in 20 s. |
| Forget elections that nobody can win, and acknowledgements of commits; report only branches in votes | 46,754 states, and 458,657 for six voters. Chosen. |
| Exhaustive search of two old disks with the two-round gate | Did not finish in 60 s on five or six voters, so those are sampled. |
| Sampling for the gate's counts and the pre-vote's term | Nothing in 300,000 to 500,000 schedules, so scripted schedules show these three. |

## Results

No loss and no deadlock. Unless stated, the exhaustive rows have four voters, three entries, one election and one clone.

| Exhaustive | States |
| --- | --- |
| Four, five and six voters | 46,620, 153,298 and 458,657 |
| Two elections | 2,572,230 |
| Five entries | 1,197,042 |
| Two clones, four entries | 2,866,779 |
| Two snapshot copies or commit notices | 721,131 |
| A restart, with or without a torn write | 19,338,503 |
| Five voters and removals | 1,650,847 |
| An addition | 1,283,062 |
| `recover` from survivors that share two voters with every quorum | 436,175 |

Ten sampled configurations of 1,000,000 schedules each, with up to 12 entries and 5 elections, had none either: clones of four, six, four to five and four to seven voters,
restarts of three to five, successive rollbacks of four and six, overlapping rollbacks of four (losses only), and two old disks of six and of five to seven.

## Defects of the design

| Defect | Effect | Found by | Correction |
| --- | --- | --- | --- |
| The gate's second branch raised only the node's own term. | **Loss** with two old disks of six. Both acknowledge an entry, forget it and pass the gate. A replier then stores the entry, and the leader counts the two stale acknowledgements. | Sampling, seed 31,346; the search gives 18 steps. | A second round, in which the repliers store the new term first. |
| The gate counted only the latest membership. | **Loss** with two old disks and an abandoned removal | Reading, then a script | Count in both. |
| A voter repeats its vote for the same node. | **Loss** if two clones append different removals and both campaign, since a later leader commits a removal without the old voters | Reading, then a script | One log per vote |
| The design did not say how to tell branches apart. | Merging all other branches deadlocks with three of them. Telling them by their last entry **loses** data. | Reading, then the search | Votes carry the hashes after the commit index. |
| The term's leader was not stored. | Deadlock with two branches of two holders each | Reading, then the search | The barrier names it. |
| A removed voter was passive, but needed for the old quorum. | Deadlock with one dead voter | Reading, then the search | It is asked for its vote, and a later leader commits without it. |
| Voters that missed a removal's commit still demand the old quorum. | Deadlock with one dead voter | The search | Vote replies carry the commit index. |

Three limits remain, each with a test. A memory snapshot from a time with three voters has only their guarantee: it and one lagging voter fork four.
`recover` from exactly half of four voters is wrong if one of them was cloned. And a stale, uncommitted addition beside a dead leader can block elections, if only the learner
holds the later term; a restart of the stale voter ends that.

**Wrong guess.** We first thought that one stale acknowledgement was the only effect of an old disk, as the design said. With two old disks there are two.
