# Learning stalls across players

## Problem

A radio blacks out when it changes its cell: 40 ms at the median and 98 ms at p99 (Hassan et al., SIGCOMM 2022). Most
sessions see one such blackout in minutes, so a session's own history never bridges it. With 1,000 simulated players,
freeze p99 was 33 ms with blackouts of 40 ms, and 67 ms with 26 to 88 ms (carried over, not repeated). A fixed extra lead
costs latency on every clean link, and needs an operator who knows the radio.

## Design

[The last section](#the-resulting-rules) has the rules. One class of integer statistics, `GapStatistics`, serves all four
causes. It counts, for each length, the gaps that are at least that long, so every test applies per length: short loss
bursts everywhere do not hide long blackouts at boundaries, and one long hiccup does not lengthen a short recurring gap.

These options were rejected on paper, without measurements.

| Option | Why not |
| --- | --- |
| Boundary statistics per site | About 13 vehicles cross in the first 20 s of 15 sites, so most sites would have seen one or none. |
| A grid of cells in the log | It stores single reports, and noise splits one spot's evidence among cells. |
| A quorum of distinct players | One hiccup of a host reaches thousands. Recurrence in time is what tells it from a radio. |
| Telling lost from held packets | The controller measures both as lateness and reacts alike, so the flag had no reader. |
| Broadcasting changes to edges | Answering each edge's report needs no change tracking, and repairs any loss within 1 s. |
| A setting that seeds the log | `handover_extra_lead_ms` already is a floor near boundaries from the first second. |

## Results

Simulated rush hour of 2,000 players with 20 s of warm-up. Seed 1 ran the bundled game for 50 s, before the corrections
below. Seeds 2 and 3 ran the tiny game for 60 s, with all but the last.

| Blackouts | Seed | Count | Bridged | Missed refreshes | Freeze p99 | Tap p99 | Predicted frames |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 40 ms | 1 | | 100% | 0.0002% | 0 | 127 ms | 31% |
| 40 ms | 2 | 1,188 | 100% | 0.0001% | 0 | 126 ms | 24% |
| 40 ms | 3 | 1,096 | 100% | 0.0001% | 0 | 123 ms | 24% |
| 26 to 88 ms | 1 | | 100% | 0.0002% | 0 | 169 ms | 31% |
| 26 to 88 ms | 2 | 1,188 | 100% | 0.0001% | 0 | 166 ms | 24% |
| 26 to 88 ms | 3 | 1,095 | 100% | 0.0000% | 0 | 166 ms | 24% |

The last column is the price: a quarter of all play is within the position error or 1 s of a boundary. With 600 players,
the boundary profile appeared within 10 s, and nothing was learned in 55 s on the reference link.

| Cost in a loop, with warm caches | Clean | Busy |
| --- | --- | --- |
| Edge with 133 players; busy is 16 gaps per second | 5 µs per s | 21 µs per s |
| Node with 300 sites that feeds 150; busy is 8 hotspots at every site | 0.24 ms per s | 7.3 ms per s |
| Share of the log at 40,000 players, computed | 0.4% | 1.5% |

## What went wrong

- The first baseline of a hotspot was the site's own statistics. A zone that every player of a site passed was most of
  that baseline, never stood out, and raised the whole site's lead instead. Each cluster now has a baseline without itself.
- That baseline kept collecting clean exposure while the cluster was empty, so a spot that was visited only during
  site-wide trouble became a hotspot afterwards. It now counts only while the cluster has players.
- An 80 ms Wi-Fi stall every second produced 12 false hotspots, since clusters had gaps before their first sample of
  exposure. Pauses of 40 ms produced four, and a boundary profile of 62 ms. Allowing for 4 s of unsampled exposure, and
  ignoring gaps within a tick of the site's own, together removed the hotspots. The boundary profile still appeared in one
  of six samples, and bursts of loss still made one hotspot for a while.
- Arrays of fixed size added 2 KB of zeros to every snapshot. Only thresholds with counts are stored now.
- The start value for gaps all over a site trades a joiner's first freezes against latency. With the Wi-Fi stall, 400
  players and one seed:

| Start value | Missed refreshes | Tap p99 |
| --- | --- | --- |
| None | 0.0081% | 200 ms |
| The median | 0.0004% | 207 ms |
| The median minus 8 ms (chosen) | 0.0004% | 202 ms |

With loss in bursts of 20 ms, the three gave 0.059%, 0.052% and 0.064%, which one seed cannot tell apart.

## Counting sessions, and hotspots outside the log

Two faults had one cause: the statistics counted gaps. One device that started the game three times made a hotspot, whose
center reached backups. One stalling radio among 400 raised the boundaries' p99.5, and the city's tap p99 from 125 to 172 ms.
With 8 of 40 stalling, the others' median pose age rose from 35 to 119 ms. The digest also scanned all hotspots for each edge,
101 ms per second at 750 sites. Those figures are carried over.

Hotspots left the log, which removes the scan. The price is that an edge warns only its own players, and siblings learn
separately. The client now says whether a gap repeats for it, since only the client's history survives a handover. Rejected
on paper:

| Option | Why not |
| --- | --- |
| A lower quantile, or a higher least count per length | 1% of broken radios pass either in a large city, and a small one would lose its longest blackouts. |
| Judging repetition at the edge | A blackout often follows the handover within a second, when the new edge has no history. |
| Counting only gaps beside a handover | A pedestrian's handover comes many seconds after the crossing. |

A radio whose stalls are over 5 s apart still counts once, and again after each 10 s and 25 m without one, at most once a
minute. Three of them near boundaries, without as many elsewhere, can lengthen a small city's profile until that decays.

The first version ignored every gap in a session's first 5 s. After a cluster's start all sessions are that young, so the
boundaries were learned at 15 s in place of 8 s. Now a young session counts until its site knows a boundary profile. Simulated,
with blackouts of 40 ms, 5 s of warm-up and one seed each:

| Frozen handovers | 7415513 | Young sessions never count | They count until there is a profile |
| --- | --- | --- | --- |
| Rush hour, 300 players, 30 s | 0 | 11 of 96 | 0 of 93 |
| A crowd and trams, 360 players, 36 s | | 60 of 295 | 6 of 294 |

With that rule, one stalling radio among 400 leaves the others' tap p99 at 137 ms, and 8 of 40 their median pose age at 35 ms.

## The resulting rules

A client reports each gap, and its presence every 2 s, with its position to about 11 m. Session ids, positions and hotspots
stay in the edge's memory, and a restart forgets them. The log gets only gap lengths and exposure, once per second and edge.
Clients get the results in handshake replies and in `SiteUpdate`: longer gaps at once, other changes within 10 s.

| Cause | Learned by | Least rate | Memory | Clients expect |
| --- | --- | --- | --- | --- |
| Cell boundaries | The log, from all edges | 1 per 200 s near a boundary | 128 s | p99.5, from 1 s before the nearest site may change |
| Hotspot, a circle of 25 m | One edge, up to 8 | 1 per 100 s inside it | 17 min | p99.5, from 1 s before it |
| Pauses of an edge | That edge, also while it is empty | 1 per 50 s | 32 s | p99.5, on its streams |
| Most radios of an edge | That edge | 1 per 50 s and player | 32 s | 8 ms less than the median session's, until 10 s without a gap of their own |

Memory is the time constant of the evidence. If p99.5 exceeds a client's latency budget, it takes p90 or the median. At
boundaries and hotspots it takes at most twice p90 less the median, since hosts' stalls lengthen the tail. It
widens boundaries and hotspots by the error of its positions, about 15 m.

- Gaps must occur in three episodes of 3 s (two for a hotspot), and the busiest 3 s do not count, so one event teaches nothing.
- Gaps at boundaries and hotspots must be three times as frequent as gaps of the same length elsewhere.
- Positions ignore a gap within 10 s or 25 m of a similar one or, once boundaries are known, in a session's first 5 s. A
  session counts once per hotspot, and once per minute for boundaries.
- A hotspot needs gaps of half the concurrent sessions there, and of at least four on one server. Only that server's
  players are warned.
