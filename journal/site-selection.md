# Site selection

## Problem

A client sees its position twice a second, with 5 m of noise per axis on the reference link and 25 m in a bad street. It
must leave a site within 5 s of another being 50 m closer (else the handover is *overdue*), must not go back within 10 s
(a *return*), and at 25 m of noise may change site once in 30 s if it stays on a boundary. The design study suggested
hysteresis and a time-to-trigger, as radio networks use (ns-3's defaults are 3 dB and 256 ms); it had no measurements of
site selection to repeat.

Taking the nearest site shows the failure: 1,000 players who stand on a boundary make about 55,000 handovers in 115 s, all
returns.

## Method

All figures are simulated: `selection_comparison` plays scenarios against the selector alone, with 0.7 s per handover and
1 s of rest after it. The constants were tuned on seed 1 of its built-in families, which are walkers, trams, trains and
shuttles that turn or reverse instantly among randomly placed sites, and players who circle or cross a boundary. The
comparison at the end uses another seed and generated Melbourne scenarios. Two Melbourne presets with seed 1 were looked
at once before tuning; none was used to choose a constant.

## Design

- **Filter.** Two constant-velocity Kalman filters, a pedestrian's and a vehicle's, mixed by likelihood (IMM). The noise is
  estimated from each sample's distance to the line through its neighbors. Samples beyond 4 standard deviations plus 25 m
  are dropped, and three in a row restart the filter, so a real jump is followed in 1.5 s.
- **Margin.** A destination must be closer by 28 m plus half the noise, both 1.2 s and 2.5 s ahead.
- **No return for 10 s**, unless the serving site drains. Returns are therefore 0 by construction, and a quick reversal
  shows up as an overdue handover instead.
- **Dwell.** For 30 s after a handover, the next needs a displacement of 7 times the noise, unless the player is riding.
- **Backoff.** A refusal delays only that site, by its retry delay plus up to 50%. A failure doubles that site's backoff
  from 2 s to 64 s, and limits the player to three attempts in 30 s.

## What each change gained

At 25 m of noise. Each row compares two runs that differ only in that change, but the rows have different baselines.

| Change | Figure | Without | With |
| --- | --- | --- | --- |
| Dwell | Standing players with two handovers in 30 s, of 600 | 164 | 0 |
| Dwell, its cost | Overdue, trams among sites 100 m apart | 0.0% | 16.0% |
| Predict only with significant velocity | Overdue, walkers who leave | 5.2% | 1.3% |
| Margin from the noise, not from the filter's uncertainty | Handovers of 600 standing players | 552 | 182 |
| Model change rate 0.005/s, not 0.02/s (0.01 was chosen) | The same | 552 | 269 |
| Dwell radius of 7 deviations, not 5 | Circling at 5 m/s among four sites: players with two handovers in 30 s, of 2,500 | 107 | 0 |
| The same, its cost | Overdue, trams among sites 100 m apart | 16.4% | 33.1% |
| Riders exempt from dwell | The same | 33.1% | 6.7% |
| No handover in the first 8 samples | Players with two handovers in 30 s, of 15,000 who stay | 14 | 2 |

Wrong guesses:

- Scaling the margin with the filter's own uncertainty seemed principled, and gave three times the handovers.
- Plain extrapolation was worse than none for walkers (5.8% overdue against 1.8%). The likely cause is that velocity error
  moved them to a wrong site, where the dwell then held them.
- Exempting players from the dwell by speed alone cut the trams' overdue share from 16.0% to 4.5%, but tripled the repeats
  of players who circle among four sites (21 to 63 of 600). Requiring recent travel as well separates the two.
- The last repeats were blamed on outliers that looked like travel. Excluding jumps changed little (20 to 14). A trace
  showed that nearly all followed a handover in the first 4 s, before the noise estimate had converged.
- Tripling either model's acceleration noise, or doubling the noise window, gained nothing worth keeping.

## Comparison of the policies

`selection_comparison --seed 2027 --players 1000`, and generated scenarios with seed 11. Each cell is returns, overdue
share and mean distance to the serving site. Distance sets pose age, at 6 µs of round trip per meter.

| Scenario | Noise | `predictive` | `hysteresis` | `undamped` |
| --- | --- | --- | --- | --- |
| Melbourne rush hour, 2,000 players | 5 m | 0%, 0.0%, 86.3 m | 0%, 0.0%, 86.8 m | 59%, 0.0%, 85.7 m |
| Melbourne rush hour, 100,000 players | 5 m | 0%, 0.0%, 209.1 m | 0%, 0.0%, 209.6 m | 48%, 0.0%, 208.6 m |
| Walkers, sites 100 m apart | 5 m | 0%, 0.0%, 53.3 m | 0%, 0.0%, 53.3 m | 85%, 0.0%, 50.6 m |
| Trams, 100 m | 5 m | 0%, 0.0%, 62.1 m | 0%, 0.0%, 64.9 m | 36%, 0.0%, 59.7 m |
| Trams, 2 km | 5 m | 0%, 0.0%, 988.1 m | 0%, 0.2%, 988.3 m | 40%, 0.0%, 987.8 m |
| Trains, 300 m | 5 m | 0%, 0.0%, 182.6 m | 0%, 0.0%, 187.5 m | 3%, 0.0%, 183.2 m |
| Shuttles, 2 km (the worst at 5 m) | 5 m | 0%, 2.5%, 993.5 m | 0%, 1.4%, 993.6 m | 32%, 0.0%, 993.0 m |
| Melbourne boundary, 1,000 who leave | 25 m | 0%, 1.5%, 43.9 m | 0%, 1.4%, 43.9 m | 89%, 0.0%, 49.7 m |
| Trams, 300 m | 25 m | 0%, 2.4%, 154.5 m | 0%, 2.4%, 155.3 m | 79%, 0.0%, 156.4 m |
| Trams, 100 m | 25 m | 0%, **7.3%**, 72.3 m | 0%, 7.7%, 74.1 m | 68%, 0.0%, 71.8 m |
| Trams, 30 m (the worst) | 25 m | 0%, **17.6%**, 184.9 m | 0%, 17.6%, 186.2 m | 46%, 0.0%, 174.2 m |
| Shuttles, 300 m | 25 m | 0%, **8.3%**, 158.1 m | 0%, 7.7%, 158.4 m | 77%, 0.0%, 156.0 m |

The 3,000 players who stay in the Melbourne boundary scenario make 2,226 handovers against 117,073 undamped, 53 times
fewer, and none makes two in 30 s.

The two damped policies are close, because the filter and the damping do most of the work. `predictive` is the default: it
keeps riders up to 5 m closer, and starts their handovers 1.2 s earlier, which leaves time for a refusal and a retry.
`hysteresis` makes about 2% fewer handovers, and copes better with instant reversals.

Misses, all at 25 m of noise: more than 5% of handovers are overdue for trams among sites 100 m apart or closer, and for
shuttles (8% to 16%). That is the price of the dwell. Of 1,000 players who circle at a radius of 50 m and 5 m/s, 5 make two
handovers in 30 s; those who circle at 30 m and 3 m/s make none, but are 5.6% overdue.

## Slow riders and the dwell

The tables above exempt riders from the dwell at a significant speed of 3 m/s. At 25 m of noise little of a tram's speed
is significant, so the limit is now 0.5 m/s; recent travel is still required. It was chosen on seed 1 and checked on
seed 2027:

| Overdue at 25 m of noise, `predictive` | 3 m/s | 0.5 m/s |
| --- | --- | --- |
| Trams, sites 300 m apart | 2.4% | 1.4% |
| Trams, 100 m | 7.3% | 4.3% |
| Trams, 30 m | **17.6%** | **14.3%** |
| Shuttles, 30 m to 2 km | **7.8% to 16.2%** | **7.1% to 13.6%** |

No figure of the players who circle a boundary changed, nor that of 3,000 who stay in the generated boundary scenario.
Exempting every player above 7 m/s without recent travel gained less (7.2% to 6.4% for trams at 100 m, seed 1) and made
one walker repeat, so it was dropped.

## Slower destinations

A handover to a slower site needs a longer presentation delay. At 60 Hz every new frame advances at least one tick, so
the delay can only rise by repeating a refresh. The alternatives are a longer delay for everyone, or predicting every
frame at that site, and each costs a guard. The repeat therefore stays.

It was also spent on sites that then refused the request. A player who waited for a full site with 50 ms of backhaul
missed 2 refreshes, and now misses none: the client skips a slower site whose probe reports no room.

## The whole system

The `boundary` preset with 300 players confirms the selector's figures with real handovers, both simulated and on real
processes; [the last section](#the-boundary-preset-with-version-010) has them. Prediction and hysteresis have equal returns and
pose age there, and overdue shares within 0.8 points. On a starved machine one player who stays made two handovers in 30 s: the first attempt was
cancelled, the player took the next best site, and then corrected that, which the dwell allows on purpose.

## Cost

Each player caches its 16 nearest sites, and scans the shared list again only when an uncached site could have become the
nearest. With 750 sites, `selection_benchmark` gives 73 ns per call at 1 m/s, 176 ns at 10 m/s and 352 ns at 30 m/s, scans
included, on one core of a busy AMD EPYC.

## The boundary preset with version 0.1.0

```sh
twinrender scenario generate boundary --players 300 --output boundary   # then set client.selection_policy
```

Of the 300 players, 225 stay on a boundary for 90 s. Each cell is simulated / real. The real run of `undamped`
was starved (14 ms).

| | `predictive` | `hysteresis` | `undamped` |
| --- | --- | --- | --- |
| Handovers of those who stay | 176 / 176 | 182 / 191 | 10,377 / 8,337 |
| Most of one such player in 30 s | 1 / 1 | 1 / 1 | 21 / 20 |
| Returns | 0 / 0 | 0 / 0 | 96% / 95% |
| Overdue | 0 / 0 | 0 / 0.8% | 0 / 0.1% |
| Pose age, p99 | 35 / 37 ms | 35 / 37 ms | 37 / 82 ms |
| Cancellations for `state_mismatch` | 0 / 0 | 0 / 0 | 0 / 0 |
| Serving site's largest excess distance at the end, with 250 m outliers | 37 / 47 m | 36 / 42 m | 230 / 238 m |

Both damped policies have a p99 freeze of 0. On a busier machine (lag 4.6 and 6.0 ms) they missed 0.49% and 0.87% of
their refreshes. At 25 m of noise, trams among sites 30 m apart and vehicles that reverse abruptly are 7% to 14% overdue.

## Correlated errors

A receiver's error is correlated in time. Consecutive fixes then agree, so the measured noise is 4 m for a Gauss-Markov error of 15 m and 5 s, less than that of the
reference link. A smoothed error cannot be told from motion over a few seconds, and a longer measurement is not ready in a session's first 30 s. The dwell therefore
assumes a least error. Each cell is from the selector alone, over 120 s with seed 1.

| Radius | Repeats of 2,000 who stand; who circle at 30 m | Overdue trams, sites 30 m apart | Overdue shuttles, 2 km |
| --- | --- | --- | --- |
| 7 times the noise | 1,892; 803 | 0.2% | 1.2% |
| At least 105 m | 0; 48 | 2.4% | 2.3% |
| At least 126 m | 0; 3 | 4.8% | 2.3% |
| At least 147 m | 0; 0 | **8.5%** | 3.6% |
| 105 m, and 137 m for a return | 0; 1 | 2.4% | 3.8%, and **6.1%** on seed 7 |
| 105 m plus 1.4 m/s, from any position of the last 30 s | 0; 0 | 4.4%, and **5.7%** on seed 7 | 1.6 to 3.4% |
| The same with 1 m/s (chosen) | 0; 0 | 3.6%, and 4.5% on seed 7 | 1.6 to 3.4% |

One fixed radius cannot hold those who circle without holding trams. A larger one for returns held the shuttles, whose legs are as short as 75 m, and failed their test. The
last rows tell them apart by speed: a walk adds about 1 m/s to the drift, and a vehicle outruns that. It replaced the single anchor, and also lowered the shuttles' overdue share at 25 m
of independent noise from 6 to 13% to 3 to 9%, while that of trams among sites 30 m apart stays at 14%. A rule for returns alone would let a player move on among three sites.

Misses: 3 to 12% of the walkers' handovers are overdue at 15 m (1 to 6% before), since the error hides a gain of 50 m or sends them to a wrong site. At 20 m, 2 to 3% of those who stand repeat,
and at 15 m 5% of those who run in circles at 3 m/s. In the preset, 2 of 9,000 who stay did. Seed 7 is that of the tests, so it took part in the choice.

## Slow riders and riders who stop

That radius holds everyone below 4.5 m/s. The measured noise cannot exempt a precise receiver, since an error of 15 m and 60 s has less of it. The shape of the track can:
over seconds a drift is a random walk, and a rider keeps a velocity. The first column is a street with sites 60 m apart and 5 m of independent noise, at 3 to 6 m/s.
The second has a correlated error of 5 m and 5 s instead. The last counts 2,000 who stand with 15 m and 5 s. All are from seed 1.

| Further evidence of travel | Overdue | With a correlated error | Repeats |
| --- | --- | --- | --- |
| None | 4 to 45% | 4 to 42% | 0 |
| 75 m, within 10 m of a constant velocity | 0% | 0 to 12% | **25** |
| 75 m, within 6 m | 0 to 1% | 3 to 31% | **3** |
| 75 m and 14 s, within 8 m | 0% | 2 to 19% | 0 |
| 75 m and 14 s, within 6 m (chosen) | 0 to 2% | 3 to 31% | 0 |

A drift is often straight for a few seconds, hence the least duration. On seeds 3 to 6, 8 m added six repeats among 60,000 who stand or circle, and 6 m added none.

Half of the riders who stop on a boundary with 15 m and 5 s repeat, since the evidence of travel lasts 30 s and the drift has a speed. Ending it once a player has stayed
within 30 m for 10 s, 45 m for 15 s or 55 m for 20 s left 8%, 8% and 18%. It also ended it at a shuttle's reversal, and made 5.8%, 6.2% and 5.3% of their handovers overdue
instead of 3.4% (seed 7). None is in use.

## A test of the mean velocity

The corridor of 6 m fails with a correlated error of 5 m. A t-test replaces it: the steps of the track, 2 s each, give a diffusion, and the distance must exceed six standard deviations
of a random walk with it. The overdue share is that of the street at 3 m/s with 5 m and 5 s. Repeats are per 24,000 players with 15 m and 5 to 60 s, who stand or who circle at 20 m.

| Evidence of travel | Overdue | Repeats: standing | Circling |
| --- | --- | --- | --- |
| The corridor | 31% | 0 | 1 to 3 |
| 75 m, diffusion under 8 m²/s | 9% | 0 | 24 |
| The same with 60 m | 8% | 15 | 144 |
| 75 m, diffusion under 8 m²/s, and current evidence needs no significant speed | 2 to 3% | 0 | 17 |
| 80 m, six standard deviations, no significant speed | 2 to 5% | 0 to 1 | 4 to 18 |
| The same with a diffusion under 10 m²/s (chosen) | 2 to 3% | 0 | 12 to 18 |

The second and third rows are scaled from 8,000 players. **Wrong guess:** I lowered the distance, but the floor of 8% came from the filter's speed, which is often insignificant at 3 m/s.
Seeds 1 to 4 and 7 took part in the choice.

Walkers with 15 m remain at 6 to 7% overdue with 5 s, against 2% without the assumed drift. A walk of 30 s is 42 m, or two standard deviations of the drift, so the track does not tell them from those who stand.
A margin that is 10 or 20 m wider gave 5.5% and 5.9%, and raised the 9% at 60 s to 14% and 24%.
