# Cluster identity

**Problem.** One voter on another cluster's directory with a higher term replaced the world on every voter within 2 s.
Raft matches logs by term and index alone, and the rejoin gate copies the highest position that it hears.

| Option | Result |
| --- | --- |
| Hash the seed members or the keys | Rejected by reasoning: a trial cluster with the same configuration gets the same id. |
| Commit the id as a log entry | Rejected by reasoning: nodes without an id must then take part in Raft, and a lagging member looks like a foreign directory of format version 1. |
| Derive the id from all voters' replies | Rejected by reasoning: a restart between two replies gives two ids. |
| **One founder draws it before the gate** | Chosen. It costs an empty node one round trip and one sync. |

The id is in every segment header and in `node-identity`, so one corrupt file does not lose it. That file also names the
latest segment, which is how a single voter notices deleted segments.

A founder that loses its disk could draw twice. A node therefore discards its replies whenever it tells a new start of a
peer that it has no id. The first version let a learner adopt the id from the founder alone, which the founder never
asks about; one random seed found that split, and a learner now waits for a majority.
If a split happened anyway, the minority would exit and lose nothing.

The migration records a fingerprint of each log, so a voter that crashes in the middle still recognizes its cluster. A
learner that starts later cannot prove where its log is from and copies a new one.

A foreign voter could count as an empty one in the others' gate, which would let a rebooted majority start without it.
It counts as dead instead: beside one old disk, counting it would lose entries that waiting keeps.

A first version also sent gate requests to a seed's configured address if the log had another. The transport has one
dialer per node id and would have redialed with every request, so that was removed.

## Logs without an id

**Problem.** The migration recorded every voter's fingerprint without comparing the logs. One voter on a trial cluster's
longer log replaced both correct ones, and 96 applied inputs became 0.

| Option | Result |
| --- | --- |
| Compare terms and indexes | Rejected: two clusters elect the same terms, and compacted logs often share no index. |
| Compare the entries in common | Rejected: idle ticks of two clusters are equal byte for byte. |
| **Replay both logs to their last common position and compare state hashes** | Chosen. It costs one replay for each peer, once. |
| On a conflict, migrate the majority | Rejected: a longer foreign log beside two correct ones looks the same as a correct log beside an old disk and a lagging voter. The majority would then lose commits. |
| **On a conflict, all voters exit** | Chosen. The upgrade needs a full stop anyway, and the earlier release can still open every directory. |

A shorter log without a common position, whose terms fit, cannot be told from a lagging voter's. It is replaced whole and
contributes nothing. Refusing it would stop ordinary upgrades, since voters take their snapshots at different times.

Wrong guess: that such a log is always replaced. A review found that a voter with an earlier snapshot can lead and extend it
where the terms agree. The short log is now compared with that voter's.

## The migration's rule

To migrate, each log must yield the same state as the most up-to-date one at their last common entry. A log that ends
before that one's snapshot is replaced, if a majority does match. Otherwise **every voter exits with status 2**, changes
nothing and names the two groups, since only you know which is right. Move the wrong directories away and start all again.
