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

[The current figures](../docs/overload.md#update-flood) have four real runs with 5,600 players. Three more, alternating
with the first three but on the build before batched prefetching and overload control, had a p99 freeze of 67, 17 and
0 ms and missed 0.56%, 0.019% and 0. In both builds the result followed the time that the virtual CPUs waited for their
host: 28 to 45 s in the worst pair of runs, and about 1 s in the best. With 6,000 players, one run had a p99 freeze of 0
and missed 0.14%.
