# Abandoned commands and the replaced world

## Problem

The leader was cut off during `restore`, and the operator pressed Ctrl-C. The node kept the file, and sent it through the
new leader when it reconnected: the world was replaced 33 s later, and 309 acknowledged taps were in neither the world nor
the saved file. Reading found three more places in which a request could wait without limit: the forwarding queue (`site
remove`), the admin socket of a paused process (every command, on edges too), and the event loop's queue.

## Expiry

| Option | Result |
| --- | --- |
| A cancel request on Ctrl-C | It does not reach an isolated node, and a killed command sends none. Not built. |
| A deadline tick inside each log command | It needs a new entry format, and covers neither membership nor edges. Not built. |
| A wall clock deadline | It needs synchronized clocks. Not built. |
| **The command reads the node's monotonic clock, and echoes it in its request** | One more round trip. The server refuses the request after 1 s, and the event loop skips a call after another 1 s. |

Only the leader takes a request for the log, keeps it for its term, and checks the deadline when it seals. A restore is
staged by its upload, and proceeds while the command renews it. So forwarding and the sender's retries across leaders are gone.

An entry that is already sealed commits when a quorum returns, however late. No input is acknowledged in between, and it has
its original tick, which is why the promise does not count an outage.

## The replaced world

| Option | Result |
| --- | --- |
| Save before the upload, as before | Misses the inputs of the upload, about 1 s per MB. |
| Hold inputs, save, then replace | Stops play for seconds, and an abandoned hold needs an expiry of its own. Not built. |
| Each node writes a file | It races with compaction, misses a node that copies a snapshot, and nothing deletes it. Not built. |
| **The replicated state retains it until the command has saved it** | Snapshots double meanwhile. Its hash is part of the state hash, so a diverged leader cannot serve its own. |

With 40,000 sessions (8.0 MB), applying the restore's last entry stalls every logic node for 83 ms at the median of five runs
(72 to 84), against 75 ms without retention (72 to 136), on one EPYC core. Until the release, a fetch costs 3 ms and a
snapshot's first part 11 ms instead of 0.6. Loading the backup dominates, and would reach the election timeout at about 60,000
sessions. A restore interrupts play anyway, so the world is not saved in parts.

With the leader cut off for 30 s and the command interrupted, all 448 acknowledged taps now stay in the world.

## Cold copies

Edges reported a discarded history on a timer and with each batch. Both are now two fields of every feed request. The 0.5 s
hold stays, since it protects a client whose own edge has not reconnected yet.

## Reasons for a session's end

The log cannot know that a cold copy replaced it, so `session_rolled_back` cannot come from a record of restores. A rejection
instead names the tick since which the incarnation has not held the session. If the client has received a later state, that
history is gone. One case stays ambiguous: a session whose opening was lost, and whose client is away until 60 s after the
restore, gets `session_closed`.

A client could guess a resumption from having received a resume hint, but the session may expire between the hint and the
join. The session therefore records how its incarnation began, which costs one byte per frame.
