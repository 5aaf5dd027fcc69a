# Generated scenarios

## Problem

Uniform traffic hides the failures that matter: vehicles hand over in groups, a few sites and players cause most of the load,
and players on a cell boundary can thrash. Each preset of [`scenario generate`](../docs/scenarios.md#the-generator)
reproduces one such pattern. These are its parameters in version 0.2.0.

## The district

The generator centers a district on the route point where sites are densest, and takes the nearest sites that are at
least 150 m apart, or closer ones if the input has too few. It uses the stretches of route inside the district that are
within 700 m of a site. Players join during the first 2.5 s. Backhaul is 1 to 8 ms, and `max_sessions` is 1.5 times the
site's peak plus 133.

## `rush-hour`

Players `rider-N` share vehicles of 24 to 60, or fewer in a small scenario. Trams cruise at 9 to 14 m/s and stop every
250 to 500 m; trains cruise at 18 to 28 m/s and stop every 1 to 2 km. Players `walker-N` stroll near one site, and every
tenth site draws about nine times as many. 5% of the players make about 40% of the taps, 2% join late and 2% leave early.

Vehicles are added, and busy stretches preferred, until the client's site selection makes 0.013 handovers per player and
second, or 80% of the players ride. About half do. `selection_comparison DIR/scenario.toml` simulates the rate.

With `--suburbs N`, `rush-hour` and `crowd-event` generate N suburbs independently and lay them out side by side, 200 m
apart. No vehicle leaves its suburb. The event is in the first one.

## `crowd-event`

`--event-players N` of the players, by default an eighth, stand within 150 m of the center as `event-N`. During the middle
half of the run they tap 8 times a second, together, for 4 s of every 5, while vehicles cross. The first sites are placed
inside the crowd: one per 400 of these players and at least three, but at most half of all sites.

## `arrival-burst`

Site `s1` has 170 players `resident-N` and `max_sessions` 200. Each burst arrives from the nearest site within 1 s;
position noise is 2 m to keep it that short.

| Share of the duration | Event |
| --- | --- |
| 20% | 50 players `burst1-N` arrive. |
| 40% | A quarter of the residents leave. |
| 55% | 210 players `burst2-N` arrive. |
| 80% | Half of the residents leave. |

Fewer `--players` scale all counts down; more add walkers at other sites. With `--cpu-limited`, `max_sessions` is too high
to protect `s1`, which has one worker and `--render-extra-cost` (default 60). That work is repeated drawing, or with
`--serial-cost` a serial computation whose duration varies less. The 170 residents load the site to 85% at 83 µs per
frame, so adjust the cost to your hardware. On a shared AMD EPYC core that is about 35, or 55 with `--serial-cost`. At a
higher cost the site is full before the first burst.

## `boundary`

A quarter each of the players stand on a boundary (`stay-stand-N`), wander within 20 m of it (`stay-wander-N`), circle it
at a radius of 10 to 30 m (`stay-circle-N`), or cross it for good at 1.4 or 8 m/s (`leave-N`). All tap 3 times a second.
Links have 25 m of position noise, 0.5% outliers of 250 m, 2 ms of jitter and 2% duplicates. Nearest neighbors have 1 ms
against 8 ms of backhaul.

## `faults`

Fifteen evenly spread faults of 3 s each heal before the next. The last kills the whole
logic tier. It needs a duration of at least 118 s, and at least 3 voters.
