# One claim cut every lease of a full edge

**Found by** an independent model, which reviewed the known limits.

**Symptom.** One probe ended all 100 instances of a full edge whose clients had been silent for 1.2 s, where their lease is 6 s.

**Cause.** While any player claimed the headroom, every lease was 1 s, although that player needs one instance.

**Fix.** Each claiming session earns credits for the views that the game's largest instance lacks, and each frees one view of an instance that has been silent for 1 s.
They renew at its admission, or after a minute. The waiting players pool their credits, since
any of them may get the freed room. Unused credits end with the claims.

The first version gave one instance per minute. An independent model's test showed that a stereo recovery, or a second recovery within that minute, then waited 5.2 s
for the leases of dead clients. Both now take about 650 ms. A view count in the claim was rejected, since clients of 0.6.0 state none.

**Tests.** `HandshakeAbuse.each_player_who_claims_a_full_edge_ends_one_silent_instance` and `StereoSession.recovers_at_an_edge_that_is_full_of_silent_mono_instances`.

**Cost.** In a game with stereo, a mono claimant can end two silent instances.

**Limit.** An edge cannot tell whether a claimant really has no stream, so any player can free one instance's room per minute or admission on a full edge.
A claimant whose room goes to a player without a claim waits for the leases.
