# An interrupted copy drops a witness

**Found by** an independent tester (a model).

**Symptom.** An edge let its lease expire, renewed it, and acknowledged inputs that two voters had committed. One of them returned to an
earlier memory snapshot while the edge was unreachable. It heard both other voters and received the holder's Raft snapshot. The holder
paused before it sent the entries, and the reverted voter restarted. It then elected a leader with the lagging voter, the inputs were lost,
and the holder exited with status 2. Release 0.5.0 loses them even without the restart.

**Cause.** By reading: only the [preliminary copy](preliminary-copy-dropped-a-witness.md) awaits the lease holders of the voter's own log.
The required copy after the passage `all_voters` does not. After its failure, the next gate reads the leases from the partly copied state, in
which the edge's lease has expired.

**Fix.** None was attempted, and the bug is open. An untested candidate: erase the intact disk record when such a copy starts while the
inactivity is unconfirmed. That costs availability, since the disk would not count as intact after an interrupted copy.

**Test.** `InterruptedCopyKnownIssue.reverted_voter_awaits_its_lease_holder_after_a_partial_copy`. Its control is
`InterruptedCopy.reverted_voter_awaits_its_lease_holder_if_nothing_was_copied`.
