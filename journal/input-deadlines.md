# Input deadlines

[Timeouts for requests and states](request-timeouts.md) has since removed the prediction of an input's tick, and most of the edge's waits.

## Problem

In the connected city with 40 ms blackouts, the radio froze 1.3% of the handovers, and only 84% of the blackouts cost no
refresh. Without blackouts, stalls of edges and hosts froze 0.3 to 1.2%.

I expected unforeseen boundaries or slow learning. The run's summaries showed neither: 3.8% of the blackouts froze from 10 to
20 s, and 8 to 15% afterwards; 22% away from a handover, and 6% near one. A blackout needs its length plus a resend, about
60 ms of slack. An input takes about 28 ms to its seal, and its state 27 ms more to the display. The limits on the mean input
latency, 120 and 136 ms, thus left 48 to 65 ms of slack, and 64 to 81 near a handover. The blackout comes 1 to 2 s before the
switch, at the start of the handover's window. The condition `long-blackout-40` reproduced it, with 85% bridged.

Without blackouts, about 45% of the frozen handovers froze in the quarter of the window before the request. Part of them were
evacuations. I inferred that the others were players on a short path, who got slack only once their twin showed a long one.

## Design

- **Only the frame that first shows an input needs a recent state.** The client knows its inputs, so it gives the last refresh
  within 149 ms of each a state that includes it, by the input's predicted tick. The next few frames keep that state. All other
  frames have as much slack as the lead, which ends a tick short of the limit: about 120 ms. The frame of an input has about
  60 to 95 ms, so at 2.5 inputs per second a stall of 100 ms should freeze about 5% of the sessions instead of all.
- **A stall postpones the prediction,** or the inputs that it holds would take the whole state lag.
- **Learned gaps have no limit but the budget,** so the fitted tail and most margins could go. The directories of playout,
  requests, presentation and pose went from 86 constants to 61.
- **A server remembers for 5 minutes that many paths were long,** so its players have the slack before their request.
- **An edge stops waiting for a pose 40 ms before the frame must leave,** if the slack allows, and skips a tick only beyond the
  client's margin. It used to skip frames that still had 10 ms.

The price is pose age, and older positions of other players, for about 5 s per handover on a noisy path.

## Results

Simulated rush hours of 300 players and about 250 handovers, seed 1; times in ms. *City paths* have 5 ms of base delay, 1.5 ms
of jitter and backhauls of 6 to 14 ms. *Stalls* pause every edge for 20 to 100 ms, every 3 s on average.

| Freeze p99 / missed % / tap p99 | Before | Deadlines | Also the postponement until the acknowledgement, and the edge's margin |
| --- | --- | --- | --- |
| `long-blackout-40` | 17 / 0.0045 / 143 | 0 / 0 / 149 | 0 / 0.0001 / 149 |
| City paths, 40 ms blackouts | 0 / 0.0007 / 137 | 0 / 0.0002 / 147 | 0 / 0 / 147 |
| City paths, stalls | 50 / 0.40 / 145 | 0 / 0.050 / 174 | 0 / 0.033 / 149 |
| An 80 ms stall every second | 0 / 0.030 / 193 | 0 / 0.004 / 193 | 0 / 0.005 / 192 |

With stalls, later runs had a tap p99 of 153 and 155. The connected city on the last column's design froze 0.015 to 0.08% of its
handovers in three rush hours, and 0.15 to 0.23% of its taps took over 150 ms. With blackouts and faults, the radio froze 0.11%,
and 99.1% of the blackouts from 20 to 100 s cost no refresh. Other machines and other changes contributed to that.

## Real processes

2,000 players, two runs at a time on 16 cores each. [The manual](../docs/radio-links.md#figures) has the 27 runs of b97ce20, seeds
1 to 3. All met every limit, and an independent checker gave the same verdicts and figures. Bursts of 20 ms froze 0.4 to 0.6% of
the handovers, blackouts of 26 to 88 ms up to 0.2%, and the other conditions none. The other runs:

| Build | Condition, seed | Stolen | Freeze p99 / p99.9 | Missed % | Tap p99 | Missed limits |
| --- | --- | --- | --- | --- | --- | --- |
| 7415513 | Reference, 1 | About 4% | 350 / 833 | 8.0 | 419 | Nearly all |
| | Blackout 40, 1 | About 4% | 383 / 583 | 8.8 | 406 | Nearly all |
| | Reference, 2 and 3 | 0 | 0 / 0 | 0.0003, 0.0002 | 96, 94 | |
| | Blackout 40, 2 and 3 | 0 | 0 / 0, 0 / 50 | 0.0002, 0.0003 | 129, 124 | |
| 5f9993f | Reference, 7 | 0.1% | 0 / 0 | 0.0055 | 94 | |
| | Reference, 9 | 5.2% | 0 / 0 | 0.034 | 134 | Tap latency, pose age, predicted frames |
| | Blackout 40, 9 | 5.2% | 0 / 0 | 0.012 | 148 | Missed refreshes |
| | The same on longer paths, 7 | 0.1% | 0 / 0 | 0.0002 | 151 | Tap latency |
| | Blackout 26–88, 8 | 3.6% | 0 / 0 | 0.029 | 170 | Missed refreshes |
| | Backhauls, 8 | 3.6% | 0 / 17 | 0.055 | 136 | Missed refreshes |
| | Bursts of 4, and of 20 ms, 8 | 0.1% | 0 / 0, 0 / 33 | 0.0025, 0.022 | 198, 198 | |
| | Stall 80, and edge pauses, 7 | 0.1% | 0 / 0 | 0.005, 0.0011 | 195, 148 | |

On a quiet machine 7415513 misses a tenth as many refreshes, since it sends parity with every frame, at 1,420 to 1,500 bytes.

## Freeze against tap latency

Freeze p99 / tap p99 by `latency_budget_ms`, in the same simulation. Bold meets the freeze limit and the tap guard.
[The playout controller](playout.md#freeze-against-tap-latency) has the fixed leads. Unlike them, no budget costs anything on the
reference link.

| Budget | Blackout 40 | Blackout 26–88 | Bursts of 4 | Bursts of 20 ms | Stall 80 | Edge pause | City paths, stalls |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 20 | 33 / 104 | 83 / 104 | 17 / 125 | 133 / 131 | 50 / 147 | 17 / 113 | 67 / 126 |
| 40 | **0 / 118** | 67 / 118 | 17 / 140 | 100 / 144 | 33 / 153 | **0 / 125** | 50 / 139 |
| 60 | **0 / 131** | 17 / 135 | **0 / 155** | 33 / 159 | 17 / 186 | **0 / 134** | 33 / 149 |
| 85 | **0 / 147** | **0 / 155** | **0 / 178** | **0 / 182** | **0 / 192** | **0 / 147** | 0 / 151 |
| 110 | **0 / 146** | **0 / 172** | **0 / 193** | **0 / 194** | **0 / 193** | **0 / 147** | 0 / 153 |
| View error p99 at 110, synthetic head | 0.6° | 0.8° | 2.5° | 2.5° | 1.8° | 0.8° | 2.0° |
| The same with the recorded head, 100 players | 6.4° | 7.9° | 14.9° | 14.9° | 12.5° | 8.2° | |

The recorded head has 3.1° on the reference link and with slow backhauls. On city paths with blackouts, it went from 7.5° to 8.3°.

## What else was tried

| Step | Result |
| --- | --- |
| No repetition of new inputs | Tap p99 193 under both kinds of bursts, against 192 and 193. Removed. |
| 70, 75 or 80% of the budget for random bursts | 70% missed 0.052% in one test, and 80% had a tap p99 of 206 in another. 75% stays. |
| A young session counts after 10 s, not 5 | A city whose players join shortly before a boundary lost blackouts that it had bridged. Reverted. |
| 5 ms more slack wherever the city knows blackouts | Late resends of single losses fell from 13 to 4 in 590,000 frames on real processes. Blackouts are not their cause, so it was a special case. Reverted. |
| Gaps measured during congestion too | No gain on ramps, and 6% more bytes in an overload. Dropped. |

**A delay that builds up gradually.** One way rose by 40 ms and fell again, every 3 s. Missed refreshes of 8,640:

| Rise time | 0.2 s | 0.4 s | 0.8 s | 1.4 s |
| --- | --- | --- | --- | --- |
| Before | 27 | 163 | 316 | 188 |
| The edge's margin, and gaps that count from the planned round trip | 6 | 26 | 37 | 4 |
| Also lead and resends for the ticks between a slow uplink's updates | 0 | 1 | 7 | 3 |

The uplink controller takes such a delay for its own queue, and sends as few as 10 updates per second.

**Recorded drives,** in missed refreshes per bound, simulated. None had an ungated switch. The target is 1.25.

| | Arterial 5G | Urban 5G | LTE |
| --- | --- | --- | --- |
| Before | 1.47 | 1.42 | 1.72 |
| Deadlines | 1.31 | 1.41 | 1.58 |
| Also the edge's margin, and slack for gaps of up to twice the budget | 1.24 | 1.31 | 1.60 |
| Also the simplified rate control | **1.22** | 1.30 | 1.50 |
| Deadlines off, and always the whole budget | 0.76 | 0.80 | 1.44 |

The urban trace has two spikes, 121 s apart, so only lead without any evidence helps. On the LTE trace, the oracle sends no frame
into an outage.

## Not solved

- **Jitter of 4 ms and 2% loss in bursts of 4 that begin on all links at once,** for 15 of 60 s, froze 8 to 12 of 290 handovers.
  Taking jitter as noise left 5 to 8, a p99 of 17 to 33 ms; ff23b87 has 17. The jitter estimate needs 2 to 3 s, and a session
  cannot soon tell such bursts from independent loss, which must keep the reference link's pose age.
- **A step from 3 to 30 ms one way** adds 54 ms to 25 ms of slack, and freezes two refreshes. Bridging it needs a lead of 62 ms, and
  so a pose age of 69 ms in about 4% of the reference link's frames.
- 2 to 3% of a clean link's resends are late on real processes, which misses 0.002 to 0.003% of the refreshes.
