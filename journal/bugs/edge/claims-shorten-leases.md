# One claim cut every lease of a full edge

**Found by** an independent model, which reviewed the known limits.

**Symptom.** One probe ended all 100 instances of a full edge whose clients had been silent for 1.2 s, where their lease is 6 s.

**Cause.** While any player claimed the headroom, every lease was 1 s, although that player needs one instance.

**Fix.** Each claiming session earns one credit per minute, and each credit ends one instance that has been silent for 1 s. The waiting players pool their credits, since
any of them may get the freed room. Unused credits end with the claims.

**Test.** `HandshakeAbuse.each_player_who_claims_a_full_edge_ends_one_silent_instance`.

**Limit.** An edge cannot tell whether a claimant really has no stream, so any player can end one silent instance per minute on a full edge.
