# Slow servers

## Problem

In a connected city of 40,000 players, eight of 200 hosts had 77% of the frozen handovers. Five of them lost 19 to 36% of
their CPU time to other tenants, and other hosts were the worst ones in the next run. All hosts stall for 10 to 30 ms now
and then, which the slack covers. Their servers were 15 to 25% busy, so admission saw no problem.

## Design

The server judges the effect on its frames, which is the same for stolen time, a shared core, a quota and a stopped
process. Its answers are ordered by their cost to players: divert arrivals, shed the excess, evacuate, lower frame rates.
[The last section](#the-resulting-rules) has the thresholds.

## What was tried

| Version | Result | Change |
| --- | --- | --- |
| Evacuate at a rate that follows a decaying score | A quota of 75% moved 26 of 40 players, where 14 had to go (simulated) | Evacuate only while frames fail: 18 |
| Each late sample of a slow server evacuates 2 to 15% | City: 36 of 41 evacuations froze, since the stall that starts one lies in its freeze window | Shed the measured excess first, and evacuate after 1.7 s of failures |
| Evacuate gradually after 12 s of mild slowness | City on overloaded hosts: 786 slow periods and 4,352 departures, about half of all frozen handovers | Both shedding and evacuation need a loss of 10%, or a lasting one of 3%. The gain in a city was not measured alone. |
| That loss threshold alone | A process that is stopped for 25 ms of every 100 kept its players, who missed 1.07% | Eight long stalls per second also evacuate: 0% |
| A stall of length L counts (L / 50 ms)³ | A pause of 60 ms per second, which the lead bridges, kept all arrivals away | Covered stalls count by their share of the time |
| Lateness always counts | City: a restart of the logic tier made 440 of 746 servers slow and lowered the frame rates of 200. 17% of the refreshes were missed afterwards. | It counts only with a current feed, and no cost is sampled without frames. The next restart caused no collapse, with other fixes in the same build. |
| Lower frame rates at once, then shed | City: the twins of one limited server followed its low rate, and their handovers took up to 2.9 s. Its players missed 18%, also because they probed dead sites first. | Lower only after shedding has failed, and never in a handover |
| The gate resets at every pair with different states | After each stall the source renders one frame from an older state, so 3 of 40 players never left, and a quota moved all 40 (simulated) | Such a pair is neutral: 0 stay, and 17 move |

## Returning from a quota that the process cannot read

The CPU time that a server gets while it is throttled becomes its supply. Once enough players have left, it looks
healthy, and only more load can show whether the limit has ended. Simulated, 40 players, 75% for 120 s:

| The supply rises | Handovers | Missed after 3 s |
| --- | --- | --- |
| With its age, doubling in 60 s, so that returning players test it (with the first evacuation rule) | 77 | 0.128% |
| By a busy loop of 15% more, which stops at a stall of 10 ms | 24 | 0.018% |
| By a busy loop of 10% more, which stops at 4 ms (chosen) | 20 | 0 |

At first, any series of late frames set a supply. After 2 s beside two busy loops, frame rates then stayed low for 22 s.
A shared core already shows in the workers' wall-clock time, so only stalls of 20 ms now infer a supply, and the probe
accelerates after four successes. Together with a faster average of the capacity, that run missed 0.004% afterwards.

## Graded lateness

With only the verdict "slow", three hosts of one city run took 210, 226 and 331 handovers, of which 59, 31 and 30 froze. The
verdict was also absolute, so when every server was slow, no player moved until another site was 800 m closer.

**Past lateness predicts freezes.** Seven rush hours of 40,000 players logged the missed refreshes of each host's players per
second; about 80% of their frames came from that host. We ranked the hosts by a decaying count of the seconds with at least 10
misses, and looked at later seconds with at least 300. A few hosts supply most of those, and they include the devices' stalls.

| Time constant | Share on the worst tenth of the hosts: 2 s later | 30 s later |
| --- | --- | --- |
| 3 s | 97% | 77% |
| 10 s | 96% | 78% |
| 30 s | 96% | 79% |
| 100 s | 94% | 75% |

The better of two hosts had about a quarter of the mean risk 30 s later. Five other weightings of the misses did as well. For the
scale, we summed each second's longest lag of a host's load generator beyond one tick, with a time constant of 20 s. That is a
stand-in for the edges' own stalls, which were not logged. The table has each run's mean, so it shows association only.

| Lateness | Servers | Handovers frozen by the edge or the network, in four runs |
| --- | --- | --- |
| Below 10 ms | 90 to 92% | 0.06 to 0.36% |
| 10 to 25 ms | 2 to 5% | 1.3 to 4.1% |
| 25 to 50 ms | 2 to 3% | 0.5 to 14% |
| 50 to 100 ms | About 1% | 2.7 to 34% |

Sites of one server had 2% of the handovers, so the choice of a sibling does nearly all the work, and costs no guard.

| Rule | Reason |
| --- | --- |
| A stall adds its excess over a tick, at most 50 ms | One long pause must not count as a slow server. |
| So does a freeze that 3 sessions and 5% of all report within 100 ms | The edge cannot see its network stall, and one radio must not count. |
| These two reach at most 150 ms, and lost frames 1,000 ms, as does the slow verdict | Only more than 150 ms diverts a player to another site. |
| A sibling's weight is its spare capacity over 1 + ((L − least L) / (10 ms + least L))³ | At 20 ms, a server gets a tenth of the arrivals beside one healthy sibling. |
| A site counts as up to 800 m farther for what exceeds three times the source's lateness plus 150 ms | A lateness that all share changes nothing. |

- The first weight was 1 + (L / 10 ms)³. Of four servers with equal random stalls, one then took 42 of 60 riders; now 33.
- At first all stalls counted between sites. A site whose pause of 60 ms per second the slack covers then got no arrivals.

Simulated rush hour of 800 players on 19 servers, about 615 handovers, with stalls of 20 to 100 ms every 3 s on average; one run each:

| Stalling servers | Lateness ignored: frozen handovers, missed refreshes | Used |
| --- | --- | --- |
| 5 | 5; 1,157 | 0; 669 |
| All, where the past predicts nothing | 17; 2,107 | 24; 1,995 |

No handover was overdue in these runs. On real processes, with 300 players on 8 servers of which 3 stalled like that, those took 0 of
226 handovers instead of 87 of 224, and the misses fell from 522 to 342. No handover froze in either run.

Three later corrections:

- Residents learned to bridge a network's stalls and stopped reporting freezes, so an arrival froze. Shared gaps of 50 ms now count too.
- A server's own stall of over 10 ticks made its feed look late, which excused the next second. A simulated host whose players missed
  20% of their refreshes was never evacuated.
- Ticks counted as missed 12 ms after their deadline, although the client's downlink margin was longer.

## When to evacuate

In three rush hours, 40 of 331, 348 of 584 and 371 of 624 frozen handovers left a slow server. Many began during a saturation of the host
that ended within 4 s. Irregular losses therefore evacuate only after 5 s, over 2 s. The client announces such a handover for 0.5 s like
any other, so that its slack is in place, and omits it if the request ends meanwhile or its own device stalls. Simulated, 13 of 40
evacuations still froze with stalls of 25 ms in every 100, and 28 with 60 ms.

The wait made the detection of a quota matter. A process that overruns its quota loses a whole period, so its stalls did not look
periodic. With 3 of 8 real servers limited to 75%, 3 of 7 runs missed 0.17 to 1.6% from 3 s on. A doubled interval now continues a series.
Six runs then missed 0, 0.001, 0.013, 0.035, 0.052 and 0.32%: such stalls still take longer to count, and they interrupt the clients' probes.

## Limits

- A handover that leaves a throttled server often freezes, since the throttling lies in its window.
- Freezes that only the clients see divert arrivals to siblings, and evacuate nobody.
- On real processes a quota of 75% moves 54 to 70 of 70 players. The cost of a frame rises as sessions leave, since
  wake-ups and the feed do not shrink with them.
- In a simulated crowd with nearly full neighbours and one limited server, 125 handovers were cancelled for their
  similarity. The stand-in renderer adapts its exposure per rendered frame, so a source that omits ticks probably trails
  its twin. That cause has not been isolated.
- At a quota of 25%, clients take the server for silent and leave by ungated recoveries.
- Only worker 0 measures stalls and probes the supply.

## The resulting rules

A 50 ms sample fails if over 2% of its frames were too late, or a socket queue grew or overflowed. Lateness during a feed
outage does not count.

| Evidence | Behavior |
| --- | --- |
| About four failed samples in 10 s, or stalls for 14% of the time | A `slow_*` [condition](../docs/operations.md). Arrivals prefer a healthy sibling or close neighbour. |
| Nine periodic stalls of 20 ms, at most 300 ms apart | All players are asked to leave (`source_slow`). |
| Failures for 5 s, with over 10% lost | Half of them leave per second. |
| Still slow after 12 s, with over 1.5% lost or nothing | 5% leave per second. |
| Healthy for 12 s | It returns. Each relapse doubles that time, up to 192 s. |
