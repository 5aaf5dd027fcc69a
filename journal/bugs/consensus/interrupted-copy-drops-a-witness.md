# An interrupted copy drops a witness

**Found by** an independent tester (a model).

**Symptom.** An edge let its lease expire, renewed it, and acknowledged inputs that two voters had committed. One of them returned to an
earlier memory snapshot while the edge was unreachable. It heard both other voters and received the holder's Raft snapshot. The holder
paused before it sent the entries, and the reverted voter restarted. It then elected a leader with the lagging voter, the inputs were lost,
and the holder exited with status 2. Release 0.5.0 loses them even without the restart.

**Cause.** Only the [preliminary copy](preliminary-copy-dropped-a-witness.md) awaits the lease holders of the voter's own log.
The required copy after the passage `all_voters` does not. After its failure, the next gate reads the leases from the partly copied state, in
which the edge's lease has expired.

**Fix.** A node that copies with an unconfirmed inactivity keeps the lease holders of its own log, and awaits them as well as those of the
copied state. Its record still names the end of its own log, so a restart finds them again in the replay. It restores a copied snapshot before it
stores it, and erases the record if that state omits one of them. The preliminary copy had the same defect, since a restart loses the reports.

A first version erased the record at every such copy, so a kill within the copy stopped commits beside a dead voter again. Rejected, by
reasoning: the ids do not fit into the record's page.

**Tests.** `InterruptedCopy.*` and `RevertedVoter.awaits_its_own_lease_holder_after_restarts_with_copied_entries`.

**Cost.** The node finishes the replay of its own log, at most about 1 s, before it adopts a copied snapshot. A partial copy no longer ends the
wait for an edge that restarted during the inactivity.
