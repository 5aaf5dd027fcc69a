# Players saw a diverged replica's world

**Not applied.** The fix below is in `feed-confirmation-trial.patch`, and `DivergenceKnownIssue` still shows the bug. With the patch,
the logic tests passed, and 2 of the first 11,200 simulator seeds failed, both by the known limit of a reverted voter. But two tests of
`LimitedServer` on a limited link failed, with 126 instances against at most 120, and with one recovery. The second also failed when the
first election ended 2 ms earlier, so it depends on small shifts of timing. The cause was not traced.

**Found by** a model that ran builds with different rules on real processes.

**Symptom.** An edge showed the wrong world for 0.3 s, or 1.8 s without a majority against it, and displayed taps then
disappeared.

**Cause.** A node fed every tick at once, and hashes were compared every 16th tick through the log.

**Fix.** Every report carries the hash of the last applied tick. The leader sends one to each member after each tick, and
each voter one to the leader, or to everybody for 1 s after a disagreement. A node holds its messages to the edges until a
peer has reported an equal state, and holds them without a timeout while a peer contradicts it.

If no peer reports a tick within 50 ms, it is sent unconfirmed. Waiting longer would stop the city whenever one voter replays
its log beside a dead one. So a divergence is still visible if every other replica is late, or if two replicas diverge alike.
A state that converges again before the next checkpoint also releases the ticks before it.

**Tests.** `OneWorldTest.edge_never_gets_a_diverged_replicas_world`, `.edge_never_gets_a_diverged_leaders_world` and
`TieTest`, which had required that an edge shows a disputed tap. `FeedConfirmationKnownIssue` shows the timeout.

**Cost.** The leader's edges get each tick one round trip between voters later, at most 50 ms. A follower's get it when the
leader has applied it too. Each tick takes one more message per member and one per voter, and each message 16 more bytes. In
a tie, frames stop at once instead of after 1 s.
