# Timeouts for requests and states

## Problem

On separate machines, a client with a playout delay of about 120 ms still froze at much shorter delays. In two runs of 10,000 players, the frame before such a gap
had arrived only 15 to 67 ms before its refresh (medians, by pose age). An edge waited for a late request, a late state or an input until its deadline, which is at most 40 ms before the refresh.

Dumps of the frames around simulated gaps showed three more causes:

- **The deadline followed late updates** after 250 to 500 ms, so a delay of the uplink alone left 2 to 4 ms of margin.
- **After that delay the deadlines were too early** for as long, since the client's round trip was still inflated. Frames had stale poses, and the gate restarted.
- **The client predicted an input's tick** half a tick late on purpose, and later still after a stall, so half of the inputs' frames waited for a tick that they did not need.

## Design

- A request or state times out 21 ms after it is expected. The update's `input_wait_ms` says how long before the deadline that is. The deadline keeps its meaning, so 0.6.0 interoperates, without the gain.
- Only the frame of an input waits until the deadline, and for exactly the first state that has the input. The prediction, its mean wait and the stall detection for it are gone.
  A tick without its update shows every input that the edge has received, since the lost update may have named one.
- The edge keeps the earliest deadline for 1 to 2 s, but shifts it at once by whatever the client adds to its budget.
- An unrequested tick continues the last rotation. A source with an older pose does not restart the gate's count; a twin with one still does.
- An instance renders 30 unrequested ticks, not 12. A client notices a broken uplink 300 ms later, and has frames meanwhile.

## The timeout

A tap inside a late request finds its frame already rendered, so a short timeout costs taps. I replayed the probed delays of 756 paths from those two runs. The cells give the share of 2 s windows that
freeze for a service without CPU time, in percent, for both runs.

| Wait for a request, ms | 0 | 8 | 17 | 33 | Until 40 ms remain | Unlimited |
| --- | --- | --- | --- | --- | --- | --- |
| Playout delay of 60 ms | 0.74, 0.67 | 1.18, 0.98 | 1.61, 1.27 | 2.32, 1.95 | 1.73, 1.36 | 3.11, 3.46 |
| 85 ms | 0.31, 0.35 | 0.35, 0.37 | 0.38, 0.37 | 0.43, 0.54 | 0.44, 0.63 | 0.74, 1.51 |
| 118 ms | 0.20, 0.18 | 0.20, 0.31 | 0.21, 0.33 | 0.21, 0.34 | 0.22, 0.37 | 0.22, 0.50 |
| Time with the uplink later than the wait plus 8 ms, % | 2.4, 2.3 | 0.44, 0.91 | 0.20, 0.51 | 0.06, 0.18 | | |

The last row is about the share of taps that the wait fails to save, of the 1% that the guard allows. No wait would break the guard, so the timeout is a tick and a poll, within which the next update stands in for a lost one.
**The factor of two that a model without requests promises is thus mostly not available:** the edge's deadline had already realized much of it.

## Results

Simulated rush hours of 100 players and 10 sites, 60 s, about 120 handovers, 5 ms of base delay, one seed. Each site has a spike of 20 to 150 ms about every 4 s. *Mix* has all kinds, with stalls and pauses.
*Trace* replays the ten worst hosts of a real run. Cells are missed refreshes in percent / frozen handovers / tap p99 in ms.

| | Uplink | Downlink | Both | Feed | Mix | Trace |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.006 / 1 / 207 | 0.20 / 10 / 188 | 0.52 / 13 / 249 | 0.001 / 0 / 244 | 0.21 / 11 / 228 | 0.025 / 0 / 180 |
| Timeout of 17 ms alone | 0.015 / 0 / 197 | | 0.20 / 15 / 266 | 0.001 / 0 / 227 | 0.14 / 6 / 240 | |
| Exact wait for inputs alone | 0.005 / 1 / 184 | | | | 0.20 / 9 / 222 | 0.022 / 0 / 175 |
| Both, with 21 ms | 0.015 / 0 / 182 | | | | | 0.017 / 0 / 164 |
| Also extrapolation, the gate's rule and 30 ticks | 0.013 / 0 / 188 | | | | 0.13 / 5 / 222 | 0.018 / 0 / 168 |
| Also stable deadlines | 0.005 / 0 / 184 | 0.17 / 7 / 188 | 0.22 / 13 / 238 | 0.002 / 0 / 219 | 0.14 / 4 / 211 | 0.021 / 0 / 163 |
| As committed, with other changes of the release | 0.005 / 0 / 184 | | 0.22 / 17 / 240 | | 0.13 / 10 / 231 | |

- Frozen handovers come in groups, since a tram shares its spikes, and show no significant gain. Nor do ungated switches, which rose from 1 to 8 in *Mix* and were 0 as committed.
- A delay of the uplink or the feed no longer makes a client add playout delay. The median tap fell from 139 to 87 ms and from 101 to 79 ms, and the bytes by 17%.
- The mean time from request to switch went from 541 to 550 ms (*Uplink*), 543 to 583 (*Both*), 590 to 575 (*Mix*) and 557 to 567 (*Trace*). Its p99 in *Both* rose from 1.0 to 1.8 s, and was 1.1 s as committed.
- Extrapolation lowers the view error's p99 in *Uplink* from 2.0° to 1.4°, and with the recorded head from 8.2° to 7.5°. The mean of the last two steps gave 1.5° and 8.2°. Before this release, with more second renderings, those were 0.7° and 5.3°.
- The pose age's p99 in *Both* rose from 186 to 219 ms.

Real processes, one pair each, with the build of the sixth row. The hypervisor stole 37 to 46% of the time, so they say little.

| Before, after | Missed, % | Frozen | Tap p99 | View error p99 |
| --- | --- | --- | --- | --- |
| Both | 1.19, 0.59 | 30 of 121, 29 of 111 | 380, 455 | 2.9°, 4.3° |
| Uplink | 0.034, 0.027 | 2 of 120, 0 of 117 | 246, 213 | 2.2°, 2.0° |

## The tail of the taps

Three runs on separate machines, before this change, had 0.45, 0.85 and 1.71% of their inputs above 150 ms. The median late input was acknowledged after 120 to 129 ms, against 53 to 58 ms for all.

| Cause, in % of all inputs | 0.6.0 | Second run | Third run |
| --- | --- | --- | --- |
| The input's state took over 70 ms | 0.21 | 0.45 | 1.10 |
| A late feed or downlink, or a missed refresh | 0.17 | 0.24 | 0.43 |
| The frame then waited for over 60 ms in the client | 0.07 | 0.16 | 0.18 |

So the tail is the input's trip through slow hosts, and no schedule removes it. The last row is the schedule's share; in *Trace* it fell from 0.95 to 0.25%. Frames of inputs preceded 18 and 26% of the first gaps of players with a long
playout delay. They keep their wait, since the guard has no room.

## What else was tried

| Option | Result |
| --- | --- |
| No wait for inputs, and a timeout of 8 ms | *Both* missed 0.17%, but 72% of the inputs exceeded 150 ms, and 14% with feed spikes alone. |
| Waiting for an input for one tick, not four | No fewer misses, and 2.0 instead of 1.4% of the inputs above 200 ms |
| No bound of 199 ms after long typical gaps | *Mix*: inputs above 150 ms fell from 22 to 3.8%, and misses rose from 0.13 to 0.15%. A periodic stall of 80 ms needs that bound, and a client cannot tell the two apart. Kept. |
| A twin with an older pose or state does not restart the count either | The same times, for a weaker gate |
| Timeouts on links with loss bursts | A blackout of 60 ms then takes every frame that is rendered into it: 0.073% missed. Such links wait as before. |
| An acknowledged reference for every unrequested tick | 34% larger frames under frequent stalls. It now starts at the deadline. |
| Rendering a tick again once its input has arrived | Would remove the trade-off. But state ticks must not fall, so all buffered ticks need a further rendering at once, and renderers are promised the same state in a second one. Not built. |

**Wrong guess.** I took the inputs' frames for the main cause of the real gaps, until the frames around those gaps showed otherwise.

## Regressions that a review found

- **Short blackouts are learned more slowly.** That is [fixed](bugs/client/short-blackouts-taken-for-chance-losses.md).
- **A lossy uplink no longer moves players.** With 85% loss to one site, the view error's p99 rose from 8° to 17°. The cause is that 30 unrequested ticks never look silent.
  Over six seeds, 12 ticks gave 11° with 97 missed refreshes and 4 ungated switches per run, and 30 gave 18° with 14 and 0.3.
  A later attempt took a source for silent once its statuses had confirmed no update for a timeout. One seed gave 15° with 200 ms, 13° with 100, 8° with 60 and 6.5° with 30, against 20° without it and a goal of 4°.
  Each update that arrives cancels the hedge. It was not kept. A fix needs the uplink's loss ratio as a reason for a handover, and a twin that shows whether the radio is the cause.
