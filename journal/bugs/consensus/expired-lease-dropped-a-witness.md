# An expired lease dropped a witness

**Found by** a reviewer (a model), by reading.

**Symptom.** An edge's lease had expired both in a voter's memory snapshot and in the lagging voter's log. The edge renewed it and received
commits. The reverted voter did not await its report, although the manual counts every edge that held a lease before the snapshot.

**Cause.** Only unexpired leases named the witnesses, but an expiry does not stop an edge.

**Fix.** Each site's last lease holder is a witness, until the site is removed and its lease has expired.

**Test.** `RevertedVoter.awaits_an_edge_whose_lease_has_expired_in_both_logs`.

**Cost.** Beside a dead voter, an inactive one now also awaits an edge that died long before, unless `site remove` has named it.
[No rule tells that run from a revert](inactive-voter-and-dead-edges.md). With such an edge, the wait after a short pause takes its full 300 ms.

**Remainder.** A process that the state no longer lists can return too: its site was removed, or another process took its lease, before the
snapshot (`RevertedVoterKnownIssue`). Awaiting those would block every inactive voter from a cluster's first edge restart on.

**Review.** An independent tester (a model) showed the cost on real processes, and recommended undoing the fix. After the edges and then the voters
had stopped, a start without one voter did not resume (2 of 2), where 0.5.1 did. With one edge and one voter down, a pause of 0.47 s of the leader froze players
for 266 to 450 ms instead of 100 to 133. The fix stays, since a right answer outranks availability, and starting the dead voter with an empty directory
ends the wait, as after a reboot (`InactiveVoterKnownIssue.awaits_no_edge_that_died_before_its_inactivity`). Releasing the lease at a clean exit, or
accepting the report of the site's next process, would lower the cost. Both need a new protocol version, and neither was tried.
