# An inactive voter awaited edges that had ended long ago

**Found by** a reviewer (a model), who noticed that the simulator counted this wait as an outage.

**Symptom.** A voter is stopped or paused for over 2.5 s, any edge restarts or dies meanwhile, and another voter dies. Play stayed stopped
after the first voter's return.

**Cause.** The voter [needs a report from each edge with a lease](reverted-voter-with-running-clocks.md), and took the leases from its own state,
which dates from before its inactivity.

**Attempt.** If a majority has valid records and no log grows, the voter first copies the best of their logs, without voting. Its state then
equals a memory snapshot from the end of that log, so the same rule applies with the leases of that moment. A first version kept the gate's
replies across the copy, and then exited because they lacked its commits. The simulator no longer excuses the wait.

That [lost acknowledged inputs](preliminary-copy-dropped-a-witness.md), since an edge can renew an expired lease. The copy now follows the
reports of the earlier lease holders and only adds witnesses, so the bug is open.

**Test.** `InactiveVoterKnownIssue.awaits_no_edge_whose_lease_ended_during_its_inactivity`.

**Limit.** No fix can cover an edge that dies or restarts during the loss of the quorum, or up to 2 s before it (`InactiveVoterKnownIssue`). Take voters
A, B and C, and edge E:

1. B dies, A is paused, E dies, and A resumes.
2. C and the other edges are cut off. A and B commit an input, which E acknowledges. B and E die, and A returns to its snapshot.

A, C and the surviving edges have the same state and get the same messages in both runs. The first must resume and the second must wait, so no
rule serves both, and the acknowledged input has priority. A new process of E knows nothing of its predecessor's acknowledgements. A rebooted
A is in the same position, since a disk image has the bytes of a power cut.

Not built: E could keep its position in shared memory, which covers only a restart of its process on the same machine. Clients as witnesses
move the same argument to a client that has left.
