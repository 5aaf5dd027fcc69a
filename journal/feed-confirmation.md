# Players saw a diverged replica's world

**Found by** a model that ran builds with different rules on real processes.

**Symptom.** An edge showed the wrong world for 0.3 s, or 1.8 s without a majority against it, and displayed taps then
disappeared.

**Cause.** A node fed every tick at once, and hashes were compared every 16th tick through the log.

**Fix.** Each voter sends every member its hash of each tick, before it builds that tick's updates. A node holds an update until a
majority of the voters has its hash. Every message also carries the sender's last confirmed state, for a node that reaches only the
leader. If a contradicted state converges again, its updates are discarded and the edge gets a snapshot.

**A first version was not applied.** It differed in four ways:

- One peer's hash sufficed, so two of five voters, or a voter and a learner, could confirm each other's divergence.
- It released a tick after 50 ms without a report, so that a voter that replays beside a dead one would not stop the city. An isolated
  diverged leader then showed its world. Play has stopped in that case anyway, and a replay takes about 1 s.
- Followers reported only to the leader, so every feed depended on it.
- It held pongs too, which inflated the edges' round trips. Two `LimitedServer` tests failed with it and pass now. The difference was not
  traced, and one of them also failed when the first election ended 2 ms earlier.

**Tests.** `OneWorldTest.edge_never_gets_a_diverged_replicas_world`, `.edge_never_gets_a_diverged_leaders_world`,
`StateConfirmationTest` and `TieTest`, which had required that an edge shows a disputed tap. The simulator no longer excuses twins with
unequal hashes after a divergence.

**Cost.** The leader's edges get each tick one round trip between voters later, and a follower's of three voters at the same time
(`ConfirmationDelayTest`). A learner, or a follower among five voters, waits for half a round trip. Each voter sends one more message per
member and tick, and each message between logic nodes has 32 more bytes. In a tie, frames stop at once instead of after 1 s. Beside a
dead voter, the feed advances at the pace of the slower of the other two.

On real processes (`benchmark logic --load 0.25 --duration 8`, logs in memory), three alternating runs each gave these times from seal to arrival, in ms. The
machine was overloaded by other work, with 0 to 11% stolen CPU time, so they show only the order of magnitude. Followers probably pay because they
read the leader's report only after they have built all updates.

| Feed nodes | p50 before | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| Followers of 3 voters | 2.6, 5.6, 4.9 | 5.7, 6.3, 7.1 | 9, 21, 32 | 25, 28, 43 |
| Learners of 5 voters | 6.7, 7.0, 7.3 | 11.1, 9.0, 7.8 | 35, 33, 27 | 52, 27, 30 |

**Limits.** An independent tester (a model) found that handovers stop if the majority needs a voter with a round trip of 60 ms, since the feed's delay
then exceeds 120 ms; see [distant-voters.md](bugs/consensus/distant-voters.md) for the fix.

A majority that diverges alike is indistinguishable from a correct one (`DivergenceKnownIssue`).

At first, a later confirmation also released a tick whose reports were all lost, although a divergence can be transient. The edges now skip such a tick
with a snapshot (`StateConfirmationTest.rejects_a_state_whose_reports_are_all_lost`). One equal hash and no other suffices before a confirmed tick:
with a majority for each, a node that reaches only the leader would send a snapshot whenever the leader confirms two ticks at once.
