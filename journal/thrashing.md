# Thrashing

## Problem

When a crowd of 5,000 flooded the feeds of a 40,000-player city, it made 42,173 handovers where about 15,000 were due,
and 21,153 ungated switches, about 14,000 of them after a restart of the logic tier. At least two sessions had no picture
for over 40 s, and 267 inputs were never acknowledged. [The detector](client-structure.md) failed a source as soon as any
one server was ahead of it.

Figures are simulated unless marked, one run each: 150 players on 50 servers of 25 sites, 100 of them on 16 servers.

## Sessions without a picture

Throttled feeds, kills and a restart alone did not reproduce them. Adding random link delays of up to 1.5 s, as a late load
generator causes, left a player stuck in 14 of 60 runs. Its source had died with a measured round trip of about 1 s, which kept
sizing the lead. Each replacement was asked for ticks far ahead, rightly sent nothing for 150 ms, and was cancelled as silent.
Ignoring a dead source's measurements left none stuck in 34 of those runs, 12 of which had failed. A twin's timeout now
covers the lead too, which saved another second. That the city's sessions had this cause is inferred.

## Stalls against recovery time

| Silence before the request, and before the switch | Each server stalls once for 100 to 200 ms: switches, cancelled requests | Kills: p99 | Nine sites cut off: p99 |
| --- | --- | --- | --- |
| About 100 ms, at once | 84, 86 | 183 ms on real processes | 383 ms |
| 230 ms, at once | 0, 0 | 300 ms | 333 ms |
| **130 ms, 230 ms** | 0, 118 | 217 ms | 233 ms |

The second row also widens the search while the source is only suspect, and assumes that every server of a silent site
adds the same demand; together they cut the refusals from 110 to 0. In the real city, with the leader cut off at the same
instant, its median was 383 ms and its p99 533: 208 ms until the request, 21 until the admission, 65 until the first frame,
and 63 until its display. The third row also sends the first distant probe with the near ones. Its price is a
short-lived instance on another server after a stall of over 110 ms.

On a starved machine, one refused player asked nobody for 1 s. Traces of other such runs showed searches that waited
for one reply after another. A status now stays usable during its refresh, and after 150 ms a recovery takes the servers
that have replied. With 15 ms of jitter and nearly full neighbours, four runs had a p99 of 717 to 850 ms before, 683 to 800 ms
with the first change, and 650 to 767 ms with both.

When the leader failed 100 ms after the edges, the city's p99 was 417 ms. An attach that was lost with the leader waited up to 100 ms for
its periodic repetition, so it is now repeated when the feed resumes. Nine sites cut off, 72 players, one run each:

| The leader fails after | 50 ms | 100 ms | 130 ms | 160 ms | 200 ms |
| --- | --- | --- | --- | --- | --- |
| Recovery p99 before | 283 | 333 | 383 | 433 | 417 |
| After | 267 | 300 | 317 | 367 | 400 |

A join also takes the servers that have replied, after 530 ms. Among 80 nearly full servers that stalled for 15 to 250 ms, that cut its p99
from 1,304 to 835 ms.

## Shared lag

A witness that is at least half as far behind as the source shows that the lag is shared. The player then stays until
it has had no frame for 1.15 s, the most that leaves time for a second attempt within 2 s. It was 1 s for the figures
below, until a change of the feed made the first case lose its picture for just over 1 s. A new clock epoch, which a restart of the logic tier sets, keeps it for 2.5 s.

- With 10 of a site's 12 feeds at 76% to 85% of their rate for 2.5 s, or edges that resume over 2 s, nobody switches.
- With the crowd's 16 feeds at 150 to 350 kbit/s for 12 s, the picture stops, and the promise of 2 s forces the players out:
  115 switches instead of 127, after gaps of up to 1,267 ms instead of 133. This is the cost of waiting.
- The first version broke that promise 9 times. Players tried siblings that were current only because they served nobody.
  A site with a lagging or penalized server now comes last.
- With every feed that slow, no choice helps. Backing off after a replacement that never renders cut the cancelled ones from
  2,326 to 1,073, measured together with the wait.
- The 2.5 s after a restart first covered a feed that had resumed and was then cut off. In 1 of 40,008 runs, an input
  stayed unacknowledged for over 2 s. Once the feed has resumed, only the rule for a shared lag applies.
- Each restart began the 2.5 s again, also for a source that had failed before it. In seed 809098 on 3 voters, three
  restores kept a player for 6.3 s on an edge without a feed. A restart now excuses no source that is already overdue against a
  witness, and that player's recovery starts 0.1 s after the first election.
- The source's own reply to a probe first counted as a second lagging server.

## Probes

Sixty probes a second exceed an uplink of 100 kbit/s, so nobody joined. The interval now grows by an eighth of the time
waited, and no retransmission is sent while the latest reply shows a queue. Joins then took 366 ms at p99 on real
processes. The two were not measured apart.

## Mechanisms that stay

Each was disabled alone in `selection_comparison --seed 2027 --players 200`.

| Without | Handovers at 5 and 25 m of noise | Mean overdue share at 25 m |
| --- | --- | --- |
| Nothing | 18,822; 16,019 | 3.05% |
| The floor of the scan radius (removed) | 18,814; 16,013 | 3.05% |
| The margin's term for noise | 18,920; 17,346 | 3.09% |
| The position 1.2 s ahead | 19,287; 16,331 | 3.05% |
| The position 2.5 s ahead | 19,048; 16,224 | 3.01% |
| A pedestrian's own initial speed | 18,755; 15,888 | 3.31% |

The detector's longer timeout after a recent silence was removed too, with no change in the radio tests.
