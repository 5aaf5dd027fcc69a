# A young memory snapshot lost inputs although the edges could prove it

**Found by** a reviewer (a model), as the remainder of [an earlier fix](reverted-voter-with-running-clocks.md).

**Symptom.** A voter returned to a snapshot younger than 2.5 s, with running clocks. It formed a majority with a lagging voter, and
acknowledged inputs were lost.

**Cause.** Below 2.5 s nobody asked the edges, so that a dead edge could not block a restart.

**Fix.** After a start, or 450 ms without running, a voter asks all other voters for their commits. If one is silent, it collects the
edges' reports for up to 300 ms, and a leader is suspended meanwhile. It then neither leads nor votes with a log that lacks a reported commit.
Without a revert no such log can win an election, so only the wait costs anything. Replies from all voters overrule the edges, which have
seen more after every restore of a cold copy.

Rejected, by reasoning: the rejoin gate after each short pause ends the node's feeds, and deposes the leader whenever all voters stall
on one large entry. Checking every election against the edges lets one edge with a wrong position block any failover.

**Tests.** `RevertedVoter.loses_no_input_with_a_young_snapshot_if_an_edge_reports_it`,
`RevertedVoter.commits_nothing_after_a_short_pause_if_an_edge_reports_a_later_commit` and `PausedVoter.*`.

**Cost.** One round trip after such a pause. Beside a silent voter, the quorum returns up to 300 ms later.

**Remainder.** No edge that received the commits reports before the election (`RollbackKnownIssue.young_*`), or a running process returns
to a snapshot younger than 450 ms. The voters then see what they see after a scheduling delay, a failed leader and a failed edge.
[No rule tells those runs apart](inactive-voter-and-dead-edges.md), so the only exact one makes every failover await every edge, and the
loss of one machine with a leader and an edge would stop the city. The other holder keeps its log and reports the fork
(`Fork.only_holder_of_lost_commits_keeps_them_through_restarts`).
