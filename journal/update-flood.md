# Update flood

## Problem

A crowd of 5,000 who tap 8 times a second multiplies the feed of the edges that see it. A twin on an edge that falls
behind never matches its source, and players thrash between sites. [The feed's design](feed-and-interest.md) keeps the
cost proportional to the changes, and the full crowd then causes no lag in virtual time. The failure is therefore
reproduced with a feed that is too slow for its crowd. All figures are simulated, most by `tests/overload`.

## What each protection gains

| Protection | Test | Without | With |
| --- | --- | --- | --- |
| Skip to a snapshot after 30 unacknowledged updates (its switch has since been removed) | Half the needed rate for 15 s: largest lag | 5,533 ms | 1,283 ms |
| Refuse twins while lagging (`is_lag_refusal_enabled`) | Ten riders enter a cell whose feed is 200 ms late: attempts, missed refreshes, p99 tap latency | 10, 97, 245 ms | 0, 0, 94 ms |
| Back off from a lagging site for 32 s | The same without the refusal: attempts | 30 | 10 |

## The first design thrashed

With a feed throttled to 10% to 90% of its rate, the players left within 2 s, but then made up to 11 attempts in 30 s.

- **Refusals were free.** Only cancellations counted toward the limit of three attempts, so a player asked the lagging
  site again every few seconds.
- **Asking did harm.** Before a request, the client raises its presentation delay to suit the destination's feed. The
  jump missed refreshes and started needless recoveries. With 500 players it raised the p99 tap latency of players who
  never used the site from 86 to 240 ms.
- **An empty site looks healthy.** Its feed follows its sessions, so it catches up once they have left, admits them all
  10 s later, and lags again.

A probe's reply now says whether the site takes twins, so the client neither asks nor changes its delay. A lag refusal
counts as a failure, and a player avoids a site that lagged for 32 s, then 64 s. These were measured together: at 10% to
70% of the rate, at most 1 attempt in 30 s instead of 6 to 11, and the other players' p99 tap latency stays at 88 ms.
The price is that players return up to 48 s after a feed has healed.

## Wrong guesses

- The edge's own lag figure was used to judge the skip, and showed 1,942 ms without it. The edge's tick clock comes over
  the same throttled link, so that figure is too low.
- A site that lags was expected to be left for `source_lagging`. At 90% of the rate it is often `source_silent`, probably
  because the presentation delay rises first. The client therefore compares the feed delays of its two streams.
- A long hold-off at the edge was considered and not built: an edge cannot tell its own lag from a slow logic tier, so
  one pause would stop handovers everywhere.

## The crowd of 5,000 on one machine

[The figures below](#the-crowd-preset-with-version-010) have four real runs with 5,600 players. Three more, alternating
with the first three but on the build before batched prefetching and overload control, had a p99 freeze of 67, 17 and
0 ms and missed 0.56%, 0.019% and 0. In both builds the result followed the time that the virtual CPUs waited for their
host: 28 to 45 s in the worst pair of runs, and about 1 s in the best. With 6,000 players, one run had a p99 freeze of 0
and missed 0.14%.

## The crowd preset with version 0.1.0

A run is starved if its load generator lags by over 5 ms at p99.

| Situation | Behavior |
| --- | --- |
| An edge has 30 updates unacknowledged | The feed stops, and continues with a snapshot. |
| Its feed is 10 ticks late, was so for 30% of the last 2 s, or is typically 120 ms late | It takes no twins, and its probe replies say so. |
| Another site is ahead | The players recover there, and avoid the lagging site for at least 32 s. |
| The logic tier cannot commit all inputs | Inputs wait at the clients, and ticks and handovers [continue](../docs/feed.md#overload). |
| A client sends more than 120 inputs per second, after a burst of 64 | The edge drops the excess, and the client repeats it. No input is lost. |

```sh
twinrender scenario generate crowd-event --players 6500 --event-players 5000 --duration 20 --output crowd
twinrender scenario generate crowd-event --players 5600 --event-players 5000 --duration 44 --output crowd
twinrender scenario generate crowd-event --players 1500 --event-players 1200 --site-count 8 --duration 40 --output crowd
```

| Simulated | Crowd of 5,000 | Crowd of 1,200 |
| --- | --- | --- |
| p99 freeze, missed refreshes | 0, 0 | 0, 0 |
| Handovers completed at the crowd's sites during the event | 476 of 476 | 182 of 182 |
| p99 tap latency in the crowd | 89 ms | 87 ms |
| p99 tap latency outside, before and during the event | not measured, 86 ms | 90 ms, 87 ms |

The simulator does not model the logic tier's CPU time. On real processes (`--loadgen-threads 8`, lag 1.7 ms), the crowd
of 1,200 passed every guard: p99 freeze 0, no missed refresh, 184 of 184 handovers at the crowd's sites, and a p99 tap
latency outside of 94 ms before and 93 ms during the event. Three other runs were starved (140 to 210 ms), and completed
89% to 94% of their handovers.

The real crowd of 5,000, among 5,600 players on Melbourne's sites, takes about 23 of one machine's 32 cores:

| Run | Load generator's lag, p99 | Freeze p99 | Missed refreshes | Handovers completed | Tap latency p99 | Guards |
| --- | --- | --- | --- | --- | --- | --- |
| 1, starved | 30 ms | **217 ms** | **5.1%** | **96%** | **160 ms** | **Fail** |
| 2 | 3.8 ms | 0 | 0.002% | 100% | 97 ms | All pass |
| 3 | 2.1 ms | 0 | 0 | 100% | 95 ms | All pass |
| 4, with `--history`, starved | 5.4 ms | **17 ms** | **0.053%** | 100% | 99 ms | **Fail** |

In run 4, the p99 tap latency outside the crowd rose by 3.3% during the event, from 94.6 to 97.7 ms.

With `--players 500 --event-players 300 --site-count 8 --duration 70`, and `throttle_feed` on `s1` from 19 s:

| Feed | 200 kbit/s, simulated | 1,500 kbit/s, simulated | 1,500 kbit/s, real |
| --- | --- | --- | --- |
| Time until all 180 players have left | 0.50 s | 1.18 s | 1.22 s |
| Most attempts of one player in 30 s, refusals included | 3 | 3 | 3 |
| Missed refreshes of the other players | 0 | 0 | 0 |
| Rise of the p99 tap latency outside the crowd | 2.3% | 3.5% | 1.1% |
