# One player's probes held an edge's headroom

**Found by** an independent model, which reviewed the known limits.

**Symptom.** Five probes a second blocked a drain into an edge with room, and cut its residents' leases from 6 s to 1 s.

**Cause.** Every overflow claim with a valid cookie changed the priorities and leases of all players for 600 ms.

**Fix.** A claim raises the priority of the request that carries it. It affects others only if the edge has no room even then. Once there is
room, the claim is no longer renewed, so a claimant who does not take it holds it for at most 600 ms. No limit per session is needed.

**Tests.** `HandshakeAbuse.one_player_cannot_claim_the_headroom_of_an_empty_edge` and `a_claim_at_an_edge_with_room_shortens_no_lease`.

**Limits.** A claim on a full edge [ends one silent instance](claims-shorten-leases.md).

**Open: joins take the headroom of recoveries** (`AdmissionKnownIssue`). A reserve that no join may take would refuse players for good below `max_sessions`, the defect of
[a full district](../../admission.md#a-full-district), and would hold only 4% of a failed site's players. Evicting a join would move the gap to another player. Neither was built.
