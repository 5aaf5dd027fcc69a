# Admission

## Problem

Each overlap renders a session twice, and arrivals come in bursts. Without admission, 50 and then 210 arrivals at a
site that is 85% busy saturate it: its residents miss 11.5% of their refreshes, and only 29% of the admitted handovers
complete (simulated). On real processes they miss 11.5% too, and 53% complete. The design study proposed reserving a
full session's measured cost before a twin starts; it had no measurement of this to repeat.

Figures are simulated unless they say otherwise. [The current figures](../docs/overload.md) have the commands.

## Design

The destination decides alone. Its capacity is the number of sessions whose measured cost fills 95% of its workers, or
`max_sessions` if that is lower. Optional arrivals stop at 96% of the capacity, which is 91% busy. The same burst then
costs the residents no refresh, at a peak of 90.8%.

That first design passed in virtual time, where every frame costs the same. On real processes of a shared machine, the
cost of a frame moved by a factor of two within seconds, and the site stayed at 100% for 15 s at a time: admission
only guards the entrance. The changes below follow from that run.

## What each change gained

| Change | Test | Without | With |
| --- | --- | --- | --- |
| Shed served sessions above the capacity | Real processes, fluctuating cost: samples above 95% | Most of the run | 11 to 14 of 70, at other costs and machine loads |
| Render the source of a handover first | The cost rises from 278 to 400 µs: refreshes missed in the first and the next 4 s | 2,238 and 2,228 | 828 and 0 |
| Hold the capacity for 10 s after an overload | The cost alternates between 400 and 250 µs every 3 s: missed refreshes, handovers | 2.13%, 70 | 0.55%, 42 |
| Limit each 50 ms sample to twice the recent median | One session and an 80 ms stall: capacity, from 788 | About 12, calculated | 752 |
| Subtract the load measured without frames | One session of 100 µs and 2% of idle load: capacity | 36, calculated | 155 |
| Retry a refusal after 2 s, not 1 s | Refusals in the preset (costs of 80 and 83 µs) | 3,599 | 2,017 |

Shedding uses the drain's mechanism, so it consists of ordinary gated handovers, reported as `source_draining`. By
itself it failed in virtual time: a saturated worker spreads its misses over all sessions, so hardly any source
delivered the six consecutive frames that the gate needs, and 4 of 13 excess sessions left in 8 s. With priority for
those sources, all leave.

The hold has since been replaced by the peak cost.

## Cores of varying speed

With the changes above, the preset at cost 63 still missed 1.31% and 0.95% of the site's refreshes on real processes.
27 and 21 of 110 samples were above 95%, and 87 and 51 sessions were shed: each time the hold ended, the site refilled
at a low cost and was then overloaded.

The cause is outside the process. A test program alternated two loops on one pinned vCPU for 30 s. A SIMD loop in the L1
cache took 62 to 115 µs per 100 ms sample, and a chain of dependent multiplications took 24 to 30 µs. That fits another
tenant on the sibling hardware thread, which we cannot observe directly. The edge's own cost per frame at a fixed number
of sessions, over 0.5 s:

| Extra work | Range | Standard deviation | Peak / mean |
| --- | --- | --- | --- |
| Backdrop passes, two runs | 105 to 162 µs, 75 to 164 µs | 10%, 21% | 1.16, 1.37 |
| Serial multiplications | 81 to 95 µs | 3.1% | 1.10 |
| The same, on two cores shared with the rest of the run, beside a build | 80 to 115 µs | 8.3% | 1.19 |
| Spinning on the clock (not kept) | 81 to 101 µs | 3.2% | 1.17 |

90% fill under a 95% ceiling needs a ratio of at most 1.056, so none of them allows both. Spinning was expected to be
steady, but the other 23 µs of a frame vary as well.

Optional arrivals must now fit at the peak, over 20 to 40 s, of the median of five 50 ms samples. The site sheds when it
is more than its headroom above that count, without waiting for the utilization to rise. Recoveries still use the mean,
since those players have no picture. The candidates were compared in a queue model on two backdrop traces, each also
reversed and rotated, with a window of 30 s:

| Rule | Work lost, mean and worst | Fill | Samples above 95% | Shed |
| --- | --- | --- | --- | --- |
| Mean and hold | 4.2%, 7.0% | 84% | 16.3 | 109 |
| Peak of the median of 3 | 0.013%, 0.075% | 73% | 0 | 29 |
| Peak of the median of 5 (chosen: it ignores a stall of two samples) | 0.018%, 0.11% | 72% | 0 | 30 |
| The same, window of 10 s | 0.028%, 0.11% | 73% | 0 | 32 |
| Peak of the median of 9 | 0.061%, 0.31% | 74% | 1.0 | 30 |
| Peak of the mean of 10 | 0.10%, 0.29% | 77% | 3.0 | 28 |

| Test | Mean and hold | Peak |
| --- | --- | --- |
| The cost rises from 278 to 400 µs: missed refreshes (the faster reaction alone) | 828 | 259 |
| Peaks of 1 s every 16 s: refreshes missed after the first (the memory alone) | 848 | 0 |
| The cost alternates every 3 s: missed refreshes, handovers | 0.55%, 42 | 0.22%, 15 |
| Real, backdrop 63, two and four runs: missed refreshes | 0.95% to 1.31% | 0 to 0.039% |
| Its cost: fill | 81% to 86% | 69% to 77% |
| Real, serial 53, one and three runs: missed refreshes | 0.105% | 0 to 0.001% |
| Its cost: fill | 90% | 78% to 87% |

The first version took the warm-up of 25 twins for a peak of 12%, and filled a steady core to 83%. The peak now divides
by all ticks that instances ran, not only by frames.

The preset did not start at 85%: at cost 63 its 170 residents need about 120% to 140% of the core, so the site was full before
the bursts. They all fit at a backdrop cost of 33 and a serial cost of 50 or 53 in three of five runs, at 79% to 80%.

## Exchanges after a drain

Drains and exchanges shared the limit of 98%, so two sites that a drain had filled exchanged nobody: 0 of 6 players
crossed. Exchanges now have another 1%, and all 6 cross. Pressure is now a share of the headroom, not a count, so that
sites of different sizes compare correctly.

## A full district

The fault check showed joins refused for good on sites below `max_sessions`: the headroom, at least one session, was
closed to them. A second defect appeared while testing the fix. When a failed site's players fitted the others exactly,
exchanges took every instance that another exchange freed, before a waiting player's next probe.

A search that finds its 64 nearest sites full now marks its probes, and each site keeps its headroom for such players
for 0.6 s. Below a measured capacity, joins still leave the headroom free, since it absorbs errors of the measurement.
All figures are simulated.

| Case | A flag in the join's attach request (rejected) | Marked probes, and the spread below |
| --- | --- | --- |
| 100 players, one site with `max_sessions` 100: join p99 | 914 ms, 4 refusals | 96 ms |
| 400 players at one spot, 40 sites of 10: join p99 | 1,144 ms | 500 ms |
| 120 players at one spot, 60 sites of 2: join p99 | 1,743 ms | 401 ms |
| 330 moving players, 12 sites of 30, one killed: longest recovery | 4,976 ms; 10 players over 2 s | 983 ms |

Joins at one spot all asked the nearest site with room, lost the race, and all asked the next. A search now doubles its
estimate of the competing players with each refusal, and spreads over that much room. That is the gain of rows 2 and 3,
which was not measured apart from the marks. The test of row 4 fails if only the hold on handovers is removed.

The table was measured with a claim of 1.5 s, which had to outlast a refused join's pause of 0.4 to 0.8 s and its new
search. On real processes, that claim and pause delayed two joins by 2.3 and 2.4 s after the last recovery. A refused join
now keeps its search, at one probe per site and 400 ms. A twin whose release was lost also held a full district's last
session for 6 s, so only a displayed instance has the long lease. So did players who left inside a radio outage, for
which 10 recoveries waited up to 4.5 s. While the headroom is claimed, every lease is 1 s, and they take 317 ms.

The cost: a district that joins have filled to `max_sessions` has no room for a twin, so nobody hands over there until a
player leaves, and a failed site's players find no headroom.

The first claim needed no cookie, so a replayed probe could hold back a site's exchanges until its token expired. A review
found that, and the claim now carries the site's address cookie.

Wrong guess: that a street of six sites would reproduce row 4. It needs a grid, where each site has many neighbours.

## An estimator, a priority table and a reservation

The changes above left two classes with 17 tuned numbers: 12 named constants, and 5 literals (two median windows, the
peak window, and two shares of the headroom). `CapacityEstimator`, `AdmissionPolicy` and `SiteAdmission` have 7: the median
window, the peak window, the low-load share, the headroom, the claim's lifetime, the retry delay and the rate limit of
one session. The priority table also halves the remaining headroom from row to row, which gives the earlier limits.

| Removed | Replaced by |
| --- | --- |
| The averages' time constant, their prior, the outlier ratio and its window of 20 | The median of 5 samples that the peak already used, starting at the expected cost |
| The cap of 4% on the idle load | The median of idle intervals, bounded by every later load |
| The threshold of 98% for dropping twins | The test for excess sessions |
| Three separate halves: where a peak counts, how far it binds, and how full a worker is packed | One low-load share |

The existing tests did not separate the candidates, so they were compared on a noisy cost: 70 players, a site with a mean
of 278 µs per frame beside an empty one, 44 s, the mean of 4 seeds. Each cell has the handovers and the missed refreshes.

| Estimator | ±25% per 50 ms | ±25% per second | Both | 1.6 times in every fourth sample |
| --- | --- | --- | --- | --- |
| Before | 5.5, 0 | 10.5, 0.047% | 6.5, 0.007% | 0, 0 |
| Median only | 17.2, 0 | 18.2, 0.037% | 13.2, 0 | 1.0, 0 |
| Saturated only if all 5 samples are | 11.8, 0 | 18.2, 0.040% | 12.2, 0.006% | 1.0, 0 |
| That, and shed only down to the capacity (chosen) | 5.2, 0 | 10.5, 0.047% | 8.2, 0.007% | 0, 0 |
| Row 3, and a 1 s average of the median | 5.5, 0 | 10.0, 0.047% | 6.5, 0.007% | 0, 0 |

The mean session counts of the first and the chosen row differ by at most 0.1. The first guess for the extra handovers,
a noisy saturation test, explained only a part. The rest: a capacity that follows a peak at once put the target of the
shedding one headroom below the peak's limit, and those sessions came back after the peak. The slow average had hidden
that. The chosen row costs 1.7 more handovers in one column, and saves a constant. It has not been measured on real
processes. A stall of 80 ms on a quiet site no longer changes the capacity (791, against 788 to 752).

Ten real runs of the preset at that stage missed 0 to 0.039% of the refreshes, and filled the site to 69 to 77% with extra
drawing and 78 to 87% with the serial cost. The peak was 88 to 100%.

## Quotas, links and herds

An edge was unstable at 89%, so the capacity now fills 90% of a resource, and optional arrivals stop at 86%. That value
was not compared with others on real processes. The workers' time, the process's CPU time and the egress each have one
`ResourceEstimator`. [Slow servers](slow-servers.md) covers limits that the host does not state.

Real processes, `benchmarks/overload.py`, on a machine whose other cores were compiling. The cost of a frame varied by a
factor of two. The right column has the runs of the last three builds.

| Experiment | Before | After |
| --- | --- | --- |
| `herd`, missed | 5.4% | 0.022%, 0.130%, 0.017% |
| `quota`, missed | 90% | 0.027%, 0.189% |
| `full-shared-core`, unaffected | 0 | 24%, 22%, 30% |
| `full-quota`, unaffected | | 25%, 9%, 24% |
| `full-quota-cheap`, unaffected | 0 | 17%, 16% |
| `full-third-core`, capacity, from about 690 | 53 to 151, mostly below 100 | 126, 188 |

| Change | Reason, and its gain where it was measured alone |
| --- | --- |
| A socket for handshakes, read within half of the spare CPU time | A fixed 128 requests per poll exhausted a quota of 30%: residents missed 0.46%, and 0.008% with the share (one run each). A handshake costs about 20 µs, little of it in cryptography. |
| A pass renders for 2 ms, however long reading took | With a third of a core, a worker read for most of each pass and rendered one batch, which inflated the cost per frame. |
| Lowered sessions yield to the others | On a shared core, 0 and then 27% were unaffected, with other changes in that build. |
| Omitted ticks are skipped at once | 30 frames per second for all had saved only 30% of the CPU time. |
| 20 or 15 frames per second before more than 75% are lowered | At the default cost, halving cannot save a quarter while a fifth of the sessions stay unaffected. |
| No resends or parity while the link overflows | They multiplied the bytes by up to ten. `shaped-ramp` missed 38%, and 2.3% with this and a stricter rule for revoking joins. |
| Arrivals get half of a link | An effect that all players see enlarges all frames 2.5 times for 0.5 s. A stated link missed 5.8% at 86% and 0 at 45% (simulated, on a larger link); 0.93% and 0.13 to 0.17% (real). |
| Joins of the last 2 s are revoked above 1.3 times a link's capacity | Frames at 30 per second are 1.5 times as large, so lower rates cannot absorb a herd: residents missed 86%, with resends and parity still on. Revoking at any excess caused 46 recoveries that filled the link again. |
| One worker per core by default | One per 400 sessions shed 4,374 sessions on mostly idle machines. |

A shaper without a stated speed shows no queue until it is about 97% full, so residents lose refreshes when it is first
found. A slow start would avoid that, and would delay a crowd's joins beyond 2 s. [Priority in the worker](overload-priority.md) has since
replaced the revocation of joins and the yielding of lowered sessions.

## Wrong guesses

- Queueing at 91% was expected to cost refreshes. It costs none in virtual time, because the clients' phases spread the
  frames over the tick.
- A stall was expected to leave a backlog that makes frames late long afterwards. Ten stalls of 33 ms at 90% cost each
  player exactly ten refreshes, because the worker skips ticks that are 12 ms late. The order of late frames is unchanged.
- The first test of the hold showed no gain, since a shed player does not return for 10 s anyway. The gain comes from
  other players who are waiting for the site.

## Limits

- On a shared core the estimate fluctuates, and between 18 and 58 of 80 sessions were lowered within 10 s.
- The cost is per frame and the demand per instance, so instances of paused clients make a site shed too early.
- A cost above every recent peak still overloads the site for a moment.
- Preemption by other processes counts as cost once it lasts 150 ms. One starved run fell to 52% fill.
- Below a capacity of 38 the headroom is one instance, which drains, exchanges and recoveries share. Two such sites that a
  drain has filled exchange nobody until a player leaves.
