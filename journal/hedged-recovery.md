# Hedged recovery

## Problem

A killed edge cost its players a gap of 217 ms, also in an overlap, where a twin already had the frames. The client probed after 45 ms
of silence, asked for an instance after 130 ms, and displayed it after 230 ms, so that a stall of 200 ms moved nobody.

No client can tell a crash from a pause before the pause ends. The switch time therefore is the longest pause that moves nobody, and the
replacement must be ready by then. It takes a probe's round trip, the attach's uplink and backhaul, up to a tick until the seal, and the
presentation delay: 75 to 100 ms on the reference link.

## Options

The first three rows are a study's, on real processes with 300 players, one run each. They were not repeated.

| Design | Freeze p50 / p99 | Cost without a crash |
| --- | --- | --- |
| Before | 200 / 200 ms | |
| Probe after 30 ms, attach at the first reply, switch at the first frame | 83 / 100 ms; 33 / 50 in an overlap | 938 ungated switches with pauses of 150 ms |
| Frames 270 ms ahead, from a predicted state | 0 / 0 | 42% more CPU, and `state_tick` would decrease |
| A warm standby, modelled | 0 to 33 ms | Twice the renderers, and a third instance in the log |
| **Probe after two ticks, attach under a token bucket, switch after 130 ms** | 100 / 100 ms | Up to three short instances per player in 30 s |

## What each part gained

Simulated, with 400 players and four kills, or with the 40 players of `HedgedRecovery`.

| Step | Result |
| --- | --- |
| Attach at the first reply, without waiting for the source's own server, and switch after 117 ms | Gaps of 100 ms for 91%, and 117 for the rest. But a pause of 80 ms switched 11 of 393 players, since a resumed edge needs 20 ms for its backlog. |
| Switch after 130 ms | None of 393 switches. Gaps are 117 ms, and 133 for 4 of 544. |
| Wake for the choice of a server, not at the next tick | Beside a dead neighbor, the request leaves 7 ms sooner on average, and 0 instead of 2 of 80 gaps are 133 ms. |
| In an overlap, switch after 67 ms, also to a frame without a grant | 50 or 67 ms. A twin whose attach has not committed yet takes 83. |

## What failed

- Counting a twin's datagrams as the evidence for a crash needed a second timer, since a twin may be heard first after a blackout. The first
  round of probes gives the same evidence in time: a blackout that stops two frames also stops that round.
- A source's own server counted as a witness. With a single site, loss bursts then dropped the playout delay for hedges that had no destination.
- A source that returned while the admission was in flight left an instance for its lease of 1 s, for 7 of 40 players. The client now
  waits for that reply, and releases it.
- A hedge whose source became merely suspect again was displayed at once.
- At a quarter of its CPU time, an edge rendered for 27 of its 40 players per period, and the others switched. I blamed the probes of the
  source and then the hedges' parity; removing either changed little. The edge had withheld its keepalives for 250 ms after every stall.
- An evacuation's overlap switched without the gate in the stalls that had caused it. It now has the timeout of a stall.

## Costs

A pause of 40 to 100 ms that no client has learned costs one admission per player at a neighbor, for about the length of the pause, and an attach and
a detach in the log. A hedge takes only spare capacity and a ready renderer: it claims no headroom, and passes over draining and penalized servers.
A pause of 110 to 210 ms now moves the players without the gate, up to three times in 30 s.

## Recoveries at 60% loss

About one in 1,000 took over 2 s, and the test of that had become an expected failure. The hedge's changes removed most of them: attach requests are
repeated on their own timer, not at the next tick, and the dead source takes no retransmitted probes for 400 ms. Of 12,000 simulated recoveries, the longest then took 1,434 ms, but the test's 300
seeds still had a late one. In the longest, no probe was answered for over 1 s, while the retransmissions backed off to 160 ms. If the source was losing datagrams, they now keep
the rate of one per tick until an attempt could no longer meet the deadline. None of the 12,000 recoveries of those seeds is then late.

## Not done

The detectors for a lagging feed and for a source without frames keep their inference. Stating each edge's time since its last feed outage would replace the tolerance after
a restart of the logic tier. It would not replace the one for the backlog that follows, which only a city of 40,000 players has shown.

## Runs with 2,000 players

`benchmarks/latency_targets.py`, one run each. The real ones lasted 30 s on a quiet machine of 32 cores, with seed 4211, and the simulated ones 25 s, with seed 21. Three seeds were planned.

| Condition | Real processes | Simulated |
| --- | --- | --- |
| `edge-failures`: recovery p99, maximum, p99 in overlaps | 117, 133, **83** ms; 34.9% overdue | 117, 133, **83** ms |
| `stalling-servers`: missed, from 3 s on, last departure | 0.055%, 0.002%, 3.9 s | 0.117%, 0.020%, 6.5 s; **under 99% of the handovers completed** |
| `short-pauses`: ungated switches outside overlaps | Not run | **2**, beside 1,999 cancelled hedges |

A first real run on eight shared cores, of which the host stole 43%, missed most refreshes before any fault, and shows nothing.

A handover that started during a pause had the short timeout of an overlap, which is the likely cause of those two switches. It now has a hedge's, and simulated seeds 21 to 23 then had none outside overlaps, and 8 to 12 within them. The runs above precede that change, and the real ones precede the one for 60% loss.
