# A reverted voter passed as intact

**Found by** a reviewing model, and reproduced on real processes by another. One of three voters, or two of five, returned with their
records while their clocks kept running, and 51 to 70 taps were lost.

**Cause.** Clocks were the only evidence of a revert. A return to a snapshot of age T leaves the node, and every peer that was cut off
from it, in the state that a pause of T leaves, so no rule among the voters can tell the two apart.

**First fix, replaced.** A stop or pause of over 2.5 s took the full gate. Beside a dead voter of three, any such restart or pause then
stopped commits until the dead one returned, which broke the promise that an intact restart counts as up.

**Fix.** Only edges acknowledge inputs, so they are the witnesses. Each feed update names its log position, and each request the newest
one received. After such an inactivity, the disk counts as intact once every edge process with a lease in the node's state has reported,
and some log with a valid record reaches the latest reported position. Reports count from 0.5 s after the inactivity, since the snapshot's
socket buffers may hold older ones. The node then skips 1,024 terms, since it may have forgotten a vote. Ticks would have needed no
protocol change, but a deposed leader's uncommitted entries have the same ticks as its successor's committed ones.

A reviewing model found that the first fix also made a single voter await a dead learner. It now does so only without a valid record.

A testing model found that it took 6 to 8 s with 16 learners, since an edge tried the members in turn. While nodes are connected and none
advances, three of four tries now go to voters (`StalledTier.*` in `tests/replica/feed_membership_test.cpp`).

It also forked the log with a snapshot from before the first edge started, which reached the voter after the 0.5 s. Without a lease holder,
the voter now waits 3 s longer (`InactiveVoter.*` in `tests/logic/forked_peer_test.cpp`).

**Cost.** Beside a dead voter, such a node resumes 0.5 to 3 s later, and not at all if an edge has died or restarted too. About 5 bytes per
feed update, and 13 per request.

**Remainder.** A snapshot younger than 2.5 s, which keeps a unit's restart after 1 s independent of the edges; only a bound of 0 is exact,
and every scheduling delay exceeds it. And commits that only unreachable edges received, which joined after the snapshot. The surviving
holder then keeps its log and [reports the fork](fork-detection.md).

A commit that no edge has received has no witness either. The cluster replaces it, and its holders exit with 2. That loses no
acknowledged input, unless a holder reaches an edge between that edge's report and the election. The simulator reports it as a halt.
[Two](young-memory-snapshots.md) later [fixes](learner-confirmed-a-reverted-voter.md) narrow both remainders.

**Tests.** `RevertedVoter.*` and `InactiveVoter.*` in `tests/consensus/rollback_test.cpp`, `tests/operations/rollback_test.py`, and the
simulator's rollback with running clocks.
