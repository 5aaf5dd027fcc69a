# The preliminary copy dropped a witness

**Found by** an independent tester (a model), as a regression of [an unreleased change](inactive-voter-and-dead-edges.md).

**Symptom.** An edge paused until its lease expired, renewed it, and acknowledged inputs that two voters had committed. One of them returned
to an earlier snapshot while the other and the edge were unreachable. It formed a majority with the third voter, and the inputs were lost.

**Cause.** The reverted voter first copied the third voter's log, at whose end the lease had expired, and so no longer awaited the edge.
The change had narrowed the manual's guarantee to match.

**Fix.** The copy begins only after the lease holders of the voter's own log have reported. The manual has its earlier guarantee again.
Omitting only replaced processes was rejected: one can take its site back once the successor's lease expires.

**Test.** `RevertedVoter.awaits_an_edge_whose_lease_expired_after_the_snapshot`.

**Cost.** Beside a dead voter, an inactive one again awaits an edge that ended during its inactivity, as in 0.5.0.
