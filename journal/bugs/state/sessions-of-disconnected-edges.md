# Sessions expired while their edges could not renew them

**Found by** a test of zone failures on real processes.

**Symptom.** All edges lost the logic tier for 130 s while they heard their clients, and all 4 sessions closed. An edge that committed nothing for a
while and was then lost also made a session close early, by up to that time.

**Cause.** The timeout counts log entries, so that it stops when the log does. But the log continues without edges, and took their silence for the clients'.

**Fix.** From entry version 8, the state renews sessions itself, four times per second: all of them while no edge has renewed its lease within 1 s, and
otherwise those with an instance on such an edge. The state and the snapshot have no new field.

| Option | Result |
| --- | --- |
| Stop the timeout only while no edge is connected | One connected edge elsewhere in the city closes the sessions of a district whose clients reach no other. |
| Renew an edge's sessions once, when its lease expires | Adds 2 s. A longer partition still closes them. |
| Renew them until the edge returns, is replaced, or has been gone for 10 minutes (chosen) | No early close in a shorter partition, or in one of all edges. |
| The same without a limit | A vanished client of an edge that never returns keeps its avatar forever. |

**Limit.** The log cannot tell a disconnected edge that hears its client from a dead edge whose client has left: both commit nothing. So any finite
limit closes some live session, and none leaks some avatar. A session closes early only if its edge is disconnected for over 12 minutes while another is
connected, and its client reaches no connected edge.

**Cost.** The avatar of a client that vanishes together with its edge stays until that edge restarts, or for 12 minutes instead of 2. The restart of a
cluster's only edge restarts all timeouts.

**Tests.** `logic.SessionExpiry`, of which four fail without the fix, and `replica.SlowNodeTest.session_outlasts_120_seconds_of_silence_after_its_edge_is_lost`.
On real processes, 0 of 4 sessions closed.

## A client that has never had a reply

An application that restarts while its downlink is out cannot renew its session, which expires after 120 s. It knows nothing that the cluster has said
since, so each of its probes could have been sealed at any earlier time, and an edge cannot tell it from a recording. Accepting it would let an observer
keep an avatar alive for as long as the token is valid. A counter that survives restarts would bound that to the number of withheld probes, but needs storage in
the client library, and the last value in each session's replicated state. A player without a picture for two minutes gains too little from that, so it
stays a limit of the fault model.
