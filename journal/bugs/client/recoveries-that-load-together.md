# The preparation timeout stretched a recovery of 1.4 s to 6 s

**Found by** an independent tester (a model), with a `create_renderer` that holds a shared loader's lock for 100 ms.

**Symptom.** After their edge's death, 8 of 12 players waited over 2 s, and up to 6.7 s. A lone player's load of 500 ms took 2.4 s.

**Cause.** After a quick join, `PreparationTimer` gave a recovery 0.4 s, four times over. A join loads alone, but an edge's players recover
together. Each discarded twin left its creation in the loader's queue, and the next attempt often went to the same edge: 60 creations for 12 players.

**Fix.** A recovery waits 1.3 s, which still leaves time for a second server, and each timeout doubles that, which bounds the discarded work.
A client that knows no other server with room waits at least 5 s. Limiting an edge's concurrent creations, so that it could drop the
queued ones, was rejected without a trial: it would serialize loads that only wait for I/O.

The first version took a penalized server for none. Another independent tester (a model) then waited 24 s at a hung loader, beside a healthy server that had
once lagged. Now any server with room counts, and one whose preparation has timed out is that search's last choice.

**Tests.** `RendererContract.recoveries_that_share_a_loader_keep_their_twins`, and the `a_recovery_` tests beside it.

**Cost.** A server whose renderer never loads costs a recovery 1.3 s instead of 0.4 s, and two in a row 3.9 s instead of 0.8 s.

**Open** (`RendererContract.known_issue`). Those two servers exceed 2 s. So does a load of 1.3 to 1.8 s after a quick join, which is repeated once at another
server. `is_ready()` does not tell a slow load from an endless one, so no timeout serves both. An attempt with [two twins at once](hedged-recoveries.md) was reverted.
