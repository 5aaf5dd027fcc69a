# A copy of a join opened a session after its verdict

**Found by** an independent model's test of client records. The variants without a restore were its leads.

**Symptom.** A client displayed its session, and after a restore a second one with a new avatar, without `session_rolled_back`. A join that had got
`join_rejected` or `session_closed` could leave an avatar for 120 s. Of two edges that had admitted one epoch, the loser detached the winner.

**Cause.** An edge repeats an attach every 60 ms, and the log judged each copy anew. A `DetachCommand` named no edge.

**Fix.** From format 9 on, `RefusedJoins` keeps a client's terminal verdict for 60 s. A join that was admitted before the last restore, or before the last
discarded verdict, gets `stale_request`. A client that has displayed nothing then asks again, and any other finds its join lost. An edge names itself when it
detaches its own instance. A session that `open_session()` closes now records its token too, so the next login need not wait 60 s.

**Tests.** `backend.RepeatedJoin.*` and `security.Incarnations.edge_that_has_lost_an_epoch_*`.

**Cost.** A join in transit during a restore takes a second attempt. A refused join takes about 32 bytes of each snapshot for 60 s.
