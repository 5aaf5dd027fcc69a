# Forked logs replaced each other

**Found by** a reviewing model, and reproduced on real processes by another. A directory from before a cold restore replaced the restored
history, or was overwritten by it. After any fork, the holders of the lost commits exited with 1, and their restart overwrote those commits.

**Cause.** Logs were compared by their last positions, and two continuations of a cold copy even use equal terms.

**Fix.** Each term's barrier holds a random tag, and snapshots keep the start of each term. Nodes compare those at the lower commit index.
Forked nodes ignore each other. One that a majority contradicts replies as an empty node for 500 ms, so that the others' gates open, and
exits with 2. A command that draws a new cluster id was rejected, since it protects only operators who run it. Terms written by earlier
releases have no tag, and are compared by number alone.

A reviewing model then found that a forked peer's first messages still raised the term, set the tick clock and made followers report
`lagging`. Every message now carries the commit index and its term start, 30 bytes, and a forked peer's envelope is ignored.

**Tests.** `Fork.*` in `tests/consensus/rollback_test.cpp`, and `tests/logic/forked_peer_test.cpp`.

Forked peers that are voters only in their own log count towards the majority, since a former single voter knows no others. So removed voters
on old disks can stop a smaller healthy cluster. Neither side can prove that it is the current one, and the stopped side keeps its log.
