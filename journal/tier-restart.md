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

## What remains

Inputs of the outage take about 4 s to drain, at an entry size limit of about 120 KB against a load of 55 KB. The learners
are then nearly saturated, and four followers cost the leader 230 Mbit/s. Both need cheaper inputs.

## Compressing entries failed

With 100,000 players an entry has 143 KB, and the leader sends 274 Mbit/s. DEFLATE (ISA-L, level 1) shrank the benchmark's
entries from 56.5 to 53.0 KB, for 0.3 to 0.8 ms of the leader's time: 8 of an input's 21 bytes are a random session id. It
would gain more on consecutive ids, which no game must use, so we removed it.

On paper, a 4-byte reference to the session and a packed header give 14 bytes, or 185 Mbit/s. The leader would have to
prove each reference unique against the joins in flight. We did not build it.

Two runs with compression and the pacer, in which two saturated followers fed 348 edges each, had 7 and 13 elections, and
their driver fell behind as well. Four later runs with one of the two changes had none, like five with neither. The machine was
shared, and we did not find the cause.

## The backlog outran the slowest learners

In the city, all nodes were ready 2.7 s after their start. The inputs of the outage then filled every entry, and the size limit
ignores the slowest quarter of the learners. 257 edges changed their feed node for lateness, and 3,210 players switched without
the gate. We inferred that those learners fell behind. Every learner now counts for 10 s after a cold restart, and the next run
had no such switch. The backlog still takes several seconds, and a player who leaves in that time has unacknowledged inputs.
