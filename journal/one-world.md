# Rules versions, state hashes and restores

## Problem

A build that scored 10 points per tap instead of 1, rolled out by the documented restart, forked the world for good: one
account read 10 through one edge and 100 through another, and every node was ready. Only the simulator compared state. A
cold copy of all data directories, restored under running edges, left the edges ready and serving nobody until the tick
had passed its old value.

## Which hash

| Option | Result |
| --- | --- |
| Hash a whole snapshot, as the simulator does | 8 MB at 40,000 players. It would stall a tick. Not built. |
| A rolling hash of the writes | It needs a common starting point, and migrated nodes have snapshots of different ticks. It cannot see a fork that already exists. Not built. |
| **A sum of entity and timer hashes** | Constant time, independent of history, recomputed when a snapshot loads. It costs two entity hashes per change. |

## Whose hash is committed

- The leader's own: a diverged leader would halt every healthy node. Not built.
- A majority's, and the leader's after 2 s without one: the first version. A review of it found that a diverged leader
  with one voter down would commit the wrong hash. The healthy follower, the returning voter and even the restarted leader
  would then all halt at every replay: two tolerable faults would stop the city for good.
- A majority's, and the leader's only once all voters have reported. In an open tie the follower that differs stopped
  feeding. So with one voter down, every site showed a diverged leader's world without limit, and the displayed taps then
  fell from 445 to 254 without an event.
- Feeding only within 1 s of a verified hash: a voter that replays its log beside a dead one would stop the city. Not built.
- **Only a majority's.** Nodes pass on the tick of any disagreement. After 1 s none feeds, and the leader seals nothing,
  so no session expires and the log does not grow. The wrong world was displayed for 1.5 s, predicted frames included.

In 2 of 40,000 simulator runs, two voters diverged in turn at the same input, seconds apart. The leader counted the ended
process's hash, and committed one that halts every correct replica at every replay. It now counts only voters that it has heard
within 100 ms, and no hash beyond a voter's latest checkpoint. Making the simulator's divergences differ would have hidden that.

Every client that played during a divergence gets the correction event, also at a site with a healthy feed. Telling them
apart would need a hash history on each node and edge, which is lost in the restart that repairs the node.

A halted node could keep voting, which would keep a quorum. Its log would then grow without snapshots, by 2.6 MB/s in a
city, so it leaves Raft. It keeps answering rejoin gates, or it would block its peers' restarts.

## Restores

An offline restore that writes data directories needs every voter stopped, and each learner and old disk must be kept
from undoing it. Through the log it is one more deterministic command: it survives failovers, and learners follow.

For a cold copy, making edges and clients accept a lower tick would touch every place that relies on increasing ticks,
and would break the second promise. Moving the restored log forward touches only the leader's clock. The first idea was
to let the leader decide from an edge's message; a deposed leader would then take a newer history for a rollback and
spread a higher clock epoch. A command in the log has no such case.

The simulator found two faults in that first version, in 5 of 500 seeds. The restored log applied inputs at reused ticks
before the report had committed; now a report accompanies the inputs, and the sequencer holds them. After a rollback of
33 ticks the log passed the edges before they reconnected, under the same term and so the same clock epoch, and they kept
a clock that was 0.5 s ahead; now an epoch has 16 random bits. In 1 of 8,000 later seeds, an edge that had been cut off from the
discarded history reconnected first, and its input went into a reused tick; now inputs wait 0.5 s after a cold restart.

In 1 of 40,000 runs, the restored log acknowledged an input again, and then a delayed frame showed it at its discarded tick. The
client had checked only frames newer than its last acknowledgement. It now checks older ones too, and ends the session as it
does in the other order of arrival.

## Sites and incarnations

A duplicate edge is told from a restarted one by the tick in the owner's renewal. Counting renewals would take a
predecessor's delayed one, forwarded by a paused node, for a live owner, and the new edge would exit.

A restarted client could continue the old input sequence, but the application gets sequences before the join completes,
and it could not verify the digest. Restarting both at 0 needs an incarnation number in each input. The change
of incarnation is a compare-and-swap, since ordering by stream epoch lets a dead process's delayed join fence the live one.

The number was first a counter in the session. The review showed that it repeats when a closed session is opened again,
and after a restore from a cold copy, so an edge that had been cut off could pass an old input as the new process's. It is
now the start tick modulo 2^21, which costs three bytes per input (9% more log than the counter).

## Cost of a stopped log

During an undecided dispute `member remove` does not settle, and a rebooted or emptied voter needs every other voter for its
rejoin gate, as in any other outage.
