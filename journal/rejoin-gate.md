# Rejoin gate

## Problem

Raft assumes that a disk never forgets. In the design study, a follower that returned with an old disk voted at once,
elected a lagging peer, and 116 to 123 acknowledged entries were lost. Its simulation failed 123 of 300 seeds with
rollbacks and no gate.

## Options

| Option | Result |
| --- | --- |
| No gate | Repeated with this implementation: see the table below. |
| The study's gate: run Raft while recovering, but withhold timeouts and filter votes | 0 of 4,000 seeds failed (not repeated). In a cold restart a lagging node has to vote before it has caught up, and the library must be reinitialized when its leader times out. |
| Wait for a majority only | Rejected on paper. A node may have voted for a candidate whose other requests are still in flight. Only that candidate knows the term. |
| **Recover outside Raft: ask all voters, copy the best log, then start the library** | Chosen. A node either recovers or participates, so no message needs filtering. The same copier serves followers that need a snapshot. |
| **Also pass once a leader has committed a new entry** | Added after the [fault check](fault-check.md): with one of five voters dead, two successive restarts halted the cluster for good. |
| **Ask again once all have replied, if another voter is recovering** | Added after the second review, which lost committed entries without it (below). It costs one round trip, and only in that case. |

## Why it is safe

- Every entry that the node acknowledged is in the log of the leader that sent it, or, if committed, on another voter's
  disk. Replies therefore report the position in memory, not the durable one.
- A log that is at least as up-to-date as one with a committed entry contains that entry. Copying replaces a conflicting
  entry only while the source's log is more up-to-date than the node's own, so that entry never committed.
- A candidate's term is durable before its requests leave, so the node learns every term in which it voted. It assumes
  that it has voted in the highest. Votes need no record on disk.
- A silent voter may be a candidate that holds a forgotten vote. It asked for that vote before the gate began, so its
  request names a log without any entry appended since. Once a majority has stored such an entry, that majority rejects
  the request, and it had not granted it earlier, or it would have refused the entry's term. The leader of that entry
  also holds every acknowledged entry that can still commit.
- A voter whose removal has not committed can still be a candidate, so the gate waits for it. Entry records carry the
  commit index, so that a cold restart knows when the removal did commit.
- A learner may have forgotten its promotion. One that passed with a majority leaves Raft when it sees itself as a
  voter, before it acknowledges that entry, and passes the full gate. Promotion is refused while a voter is silent,
  because that second pass could otherwise halt the cluster.
- The replies must describe one instant. Wrong guess: that any reply under the gate's nonce would do. Let A, B and C of
  five voters hold an entry. A and B lose their disks, and B tells A that it is empty. B copies from C and is then cut
  off. C loses its disk and tells A that it is empty. A has four replies without the entry, and elects a leader with
  the two lagging voters, although at most two disks were empty at once. 46,000 random seeds had missed this. Now each
  first reply from a start of a node begins a new round, and all must answer the latest: those starts all existed when
  it began, so one of them holds the entry. If every other voter has recovered, no round is needed, because each holds
  what it acknowledged.
- A committed promotion must survive in some reply, or the gate does not ask the new voter. A third review found that it
  need not: from two voters to three, the leader and the new voter committed the promotion and later entries, the
  leader lost its disk, and the other voter's log named only the two. Four to five is the same with two disks. Until
  such a promotion commits, the new voter's acknowledgements of it do not count, and it does not campaign, since it
  would then count itself. Each half has a test that lost entries without it. An odd number of voters needs no rule,
  because any new majority contains an old one. The random faults, on 3 and 5 voters, had missed it. With the
  rule, 2,200 seeds on 4 voters pass.
- A vote reply echoes a nonce of the candidate's start, because a rolled-back candidate can use a term twice.

## Second review of the promotion rule

The reviewer was a model that did not write the code. It found no way to lose an entry or to elect two leaders in a term.
The rule only withholds acknowledgements and candidacies, and a transfer cannot bypass it, because the leader sends the
request only once the transferee's match index, which the rule limits, is its last index. The change added tests and
altered none. That verdict was wrong: a [later review](consensus-review.md) reproduced both faults, and extended the rule
to votes and to the entries before the promotion.

The rule costs availability for one round trip. In a scripted run from two voters to three, the leader committed the
promotion and died before its commit notice arrived. The other two committed nothing until it returned. They cannot tell
this from a promotion that never committed, so it stays, and `docs/storage.md` lists it as a limit.

## Measurements

`RandomFaults` in `tests/consensus/` injects 80 steps per seed: crashes with torn writes, pauses, one-way partitions,
loss, duplication, reordering, slow, full, corrupt, old and empty disks, cold restarts, membership changes and
transfers. It compares every applied entry with one common history, and then requires progress.

| Build | Failed seeds, 3 voters | Failed seeds, 5 voters |
| --- | --- | --- |
| **With the gate** | **0 of 23,000** | **0 of 23,000** |
| With the gate and the new-entry rule | Not repeated | 0 of 6,000 |
| With the rounds too; as many again with relayed learners | 0 of 6,000 | 0 of 6,000 |
| `PlantedBug::no_rejoin_gate` | 227 of 500 | 230 of 500 |
| `PlantedBug::acknowledge_before_commit` | 403 of 500 | 459 of 500 |

For the planted bugs, only seeds in which an applied entry was lost or diverged count.

At first the test exposed the missing gate in only 11 of 100 seeds with three voters, and 1 of 100 with five, because
independent faults rarely line up. It now has a compound fault: a minority lags, another node forgets, and the rest are
cut off.

Two of the first 4,000 seeds with five voters reported no progress. The test was wrong: it took a member as added while
that member's removal was still uncommitted. It now requires progress of the permanent nodes first, and gives the
addition 5 s instead of 10 s.
