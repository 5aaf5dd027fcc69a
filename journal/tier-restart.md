# Restarts and catch-up at the city's size

## Problem

After a restart of 17 logic nodes under 40,000 players with a crowd, the last learner was ready 3.9 s after its start in
one run and 4.7 s in another, and frames must resume within 5 s. A leader sent 467 Mbit/s after that restart, and
339 Mbit/s when a voter returned from 10 s of isolation. The limit is 200.

The causes below come from those runs' logs. The changes were tested on one machine only.

| Cause | Evidence | Change | Gain alone |
| --- | --- | --- | --- |
| Replay of up to 30 s of log | Nodes passed the gate 1 to 4 s after their start. | A snapshot every 900 entries instead of 1,800 | Half the replay, on paper. 5% instead of 3% of the ticks write a snapshot part. |
| One accept per turn of a busy event loop | About 1,100 handshake timeouts; the last peers connected after 6 to 10 s. | One more accept per 4 ms of the turn, up to 9 | Not measured under load |
| Learners that are down rotate through their routes in step, and stay 10 s on the one that finds them | In virtual time, one of six downtimes left all ten learners on the leader. | After every route has failed, a learner returns to its first. | At most 5 copies of the log from the leader, instead of 15 |
| Catch-up takes the whole link | 339 Mbit/s | `CatchUpPacer` | Longest commit below 50 ms instead of 259 ms, in virtual time, with a log of 54 Mbit/s on a link of 160 |

The pacer lies outside consensus, so one queue covers appends, relays and snapshot copies, and consensus sees only a slow
link. It stops 50 ms after the last commit, since the next majority may need the peer that lags. The price is time: 10 s
of the city's log take 5 to 6 s to catch up on paper, instead of about 1 s.

Retrying a learner's first route after 250 ms also ends the imbalance. A learner that no follower reaches then lagged by
26 entries once more, so we dropped it.

## What remained

Inputs of the outage take about 4 s to drain, at an entry size limit of about 120 KB against a load of 55 KB. The learners
are then nearly saturated, and four followers cost the leader 230 Mbit/s. Both need cheaper inputs.

## Compressing entries failed

With 100,000 players an entry has 143 KB, and the leader sends 274 Mbit/s. DEFLATE (ISA-L, level 1) shrank the benchmark's
entries from 56.5 to 53.0 KB, for 0.3 to 0.8 ms of the leader's time: 8 of an input's 21 bytes are a random session id. It
would gain more on consecutive ids, which no game must use, so we removed it.

On paper, a 4-byte reference to the session and a packed header give 14 bytes, or 185 Mbit/s. The leader would have to
prove each reference unique against the joins in flight. It was [built later](indexed-inputs.md).

Two runs with compression and the pacer, in which two saturated followers fed 348 edges each, had 7 and 13 elections, and
their driver fell behind as well. Four later runs with one of the two changes had none, like five with neither. The machine was
shared, and we did not find the cause.

## The backlog outran the slowest learners

In the city, all nodes were ready 2.7 s after their start. The inputs of the outage then filled every entry, and the size limit
ignores the slowest quarter of the learners. 257 edges changed their feed node for lateness, and 3,210 players switched without
the gate. We inferred that those learners fell behind. Every learner then counted for 10 s after a cold restart, and the next run
had no such switch. The backlog still took 5.5 s, and four players who left in that time had unacknowledged inputs.

## Pacing a backlog

That rule was a special case, and let one slow learner lower the limit to its minimum, which is barely above the city's load.

The roofline is the leader's link. An outage of 4.5 s at 130,000 inputs per second leaves 600,000. With four followers, 21 bytes
per input and 200 Mbit/s, the tier takes 297,000 per second, so the drain needs at least 3.6 s. With
[10.5 bytes](indexed-inputs.md) and 165 Mbit/s it takes 490,000, and needs 1.7 s. Applying and feeding take about 1 µs per input,
which would permit twice that.

Entries now carry their mean size over 30 s. Up to twice that mean, only a congestion of the majority lowers the limit, as
before. The surplus above it:

- grows while the slowest node that feeds edges trails by fewer than three ticks, and shrinks from four.
- ends at 165 Mbit/s from the leader. A follower that catches up shares that budget, and keeps at least 12 Mbit/s. Both together
  had reached 297 Mbit/s.

Two windups prolonged the drain. During the 0.5 s in which a restarted leader holds inputs, the size limit rose without evidence,
and the admitted share fell to its minimum, from which it needs 40 ticks to return. The limit now rests during the hold, and the
share aims at no less than a quarter of an entry.

Rejected on paper:

- **Counting every learner that has edges.** Each stall of 250 ms would cut the limit to a third, and one learner had six in a run.
- **A fixed share of the majority's limit for the slowest learner.** That limit then meets no congestion and rises, until the share
  overwhelms the learner too.

In a fluid model, the drain ends within 15% of the bound that the link or the slowest learner sets, and that learner trails by
at most four entries. On real processes, with three voters, one learner and 40,000 synthetic players on four cores, all killed for 1 s:

| Build | First tick after the start | Backlog drained after | Peak inputs per second |
| --- | --- | --- | --- |
| 8e66361, one run | 2.1 s | 7.0 s | 442,000 |
| With this, the next section and the changes of [the logic tier at 100,000 players](logic-tier-scale.md) up to the socket thread, three runs | 1.2 to 1.4 s | 2.4 to 2.6 s | 590,000 to 620,000 |

The changes were not measured alone on real processes. Two of those three runs had a snapshot every 450 entries, without a clear gain.

That first version measured a learner by its acknowledgements, and the city's drain still took 4.5 s. A trace with five voters and
three learners on four cores showed a likely cause. Learners that were still replaying acknowledged late, which counted as a congestion. The
limit fell to its minimum, and then rose by 0.3% per tick for 3 s, as near a known capacity. The admitted share took 0.7 s to return from
its minimum. Three changes followed:

- Each node reports the tick that it has fed to edges, and that replaces the acknowledgements as a signal. A replaying node has no edges.
- A congestion that begins with a delay of 75 ms is a stall, and is not remembered as the capacity.
- The admitted share rises twice as fast.

Together they shortened that setup's drain from 3.7 s in one run to 1.8 and 2.0 s in two, counted from the first tick and with the hold of 0.5 s.
With a snapshot every 900 entries, it ran at the leader's limit of about 520,000 inputs per second.

## Replay starved the election

In the city's logs, voters needed 0.4 to 1.5 s for their handshakes, and the first leader lost its quorum, which cost 0.8 s.
Every message made a node replay another 256 KiB, or about 10 ms, so with 16 peers one turn of the event loop exceeded the quorum
timeout of 100 ms. Replay now continues once per turn, and when the commit index rises, which keeps a learner's
acknowledgements tied to what it has applied.

On 17 machines with 40,000 synthetic players, the first tick then came 0.5 s after the nodes had loaded their files, without a failed election. The
drain ended 2.7 and 2.4 s after the first tick in two restarts, before the last changes of the previous section. It waited for the slowest learner's
replay, which took 2.3 s. So the default snapshot interval is now 450 entries, which shortens the longest replay from about 1,100 to 650 entries
on paper, and doubles the snapshots' writes. A restart at 100,000 players was not run.

## The city afterwards

Two runs with 40,000 players kept every promise. Frames resumed after at most 2.9 and 3.0 s instead of 4.8 s, and tap latency was normal 2.5 to 4 s
after the first frames, instead of 5.5 s. They showed two faults, whose fixes came later:

- In one run, about 590 players switched without the gate because their source lagged. The surplus then ignored nodes that trailed by over 30 ticks,
  on the wrong assumption that their edges had left. Those feeds had resumed, and then lagged or stopped for about 1 s, by when clients no longer
  blamed the restart. Every node with edges now counts, and for 8 s after a restart a client tolerates 1.3 s without any state instead of 0.8 s. More would leave
  inputs unacknowledged for over 2 s when the edge has really lost its feed.
- The new leader sent 251 and 260 Mbit/s for a second. Its budget assumed one copy per follower. We suspect that replaying learners time out on their
  relays, so that the leader sends to them too. The budget now counts the bytes that it really sent.

## The restart that never recovered

In [one starved run](fault-check.md#the-check-with-several-servers-per-site), six joins were refused to the end. Its report shows
that the logic tier did resume: no other player broke the limit, and the 15,147 refused handovers had the reason `no_capacity`. That
host served 90 sessions per edge core, a fifth of the usual, from before the first fault to the end.

We repeated the scenario on four cores beside 40 busy loops, which ended after about 20 s. The tier resumed after each fault, also while
starved, and all frames were back about 2 s after the loops ended. We found no fault to fix.
