# An interrupted copy drops a witness

**Found by** an independent tester (a model).

**Symptom.** An edge let its lease expire, renewed it, and acknowledged inputs that two voters had committed. One of them returned to an
earlier memory snapshot while the edge was unreachable. It heard both other voters and received the holder's Raft snapshot. The holder
paused before it sent the entries, and the reverted voter restarted. It then elected a leader with the lagging voter, the inputs were lost,
and the holder exited with status 2. Release 0.5.0 loses them even without the restart.

**Cause.** Only the [preliminary copy](preliminary-copy-dropped-a-witness.md) awaits the lease holders of the voter's own log.
The required copy after the passage `all_voters` does not. After its failure, the next gate reads the leases from the partly copied state, in
which the edge's lease has expired.

**Fix.** Before a node with an unconfirmed inactivity stores anything that it has copied, it notes its own commit index and erases its record. It
keeps the lease holders of that index in memory, and awaits them as well as those of the copied state. It stores a record again when it rejoins.
The preliminary copy had the same defect, since a restart loses the reports that permitted it.

Rejected, by reasoning: giving up the intact disk in memory too would stop play whenever the leader dies during such a copy. Storing the holders
in the record changes its format.

**Test.** `InterruptedCopy.*`.

**Cost.** A voter that restarts within its first copy after an inactivity takes the gate as after a reboot, so it awaits a dead voter. So does one
whose copy fails after a snapshot has overtaken the replay of its own log.
