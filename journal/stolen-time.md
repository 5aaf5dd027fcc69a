# Hosts that lose CPU time

## Problem

With [every frame remote](remote-city.md), a crowd of 5,000 on 40 virtual machines had 1,096 ungated switches, where 25d9a97 had 6, and 12% of its
handovers were overdue. Second renderings added half as many frames again. In one such run, 82% of the ungated switches followed another gap of the
same player within 3 s, and they came in groups from all edges of one host.

The simulator showed a further cause. Players on a server that paused for 100 ms of every 200 still had a pose age of 35 ms after 5 s, and so no
playout delay. The client counted a period in which the edge was late as one pause, so that an overload earns no lead, and the edge needed three
episodes of 3 s to learn its own pauses. The source skipped 5 of 12 ticks, its pictures drifted from the twin's, and the gate cancelled the evacuation.

## Changes

Simulated with `benchmarks/latency_targets.py --simulate --players 600 --duration 30`, seed 1. The first two rows were built together, and each
condition exercises mainly one of them, apart from `stolen-time`.

| Change | Condition | Before | After |
| --- | --- | --- | --- |
| The edge states its recurring pause in every status, which replaces the learned profile | `stalling-servers`: missed, cancelled, last departure | 0.116%, 5, 8.1 s | 0.028%, 0, 1.5 s |
| A long path gets three quarters of the budget from its first gap on | `loss-bursts`: missed | 0.086% | 0.050% |
| Both | `stolen-time`: frozen handovers, missed | 14 of 335, 0.069% | 0 of 234, 0.023% |
| A recovery starts no damping of returns | `edge-failures`: overdue | 50 to 60% | 11% |
| A suspect source ends the twin's warm-up | `edge-failures`: overlap recoveries of 83 ms | 3 of 16 | 0 of 65 |
| A source that is known to stall gets 450 ms, and its hedge waits until 320 ms | A network stall of 300 ms after one of 90 ms | | No switch |
| Second renderings back off from 0.25 to 16 s | An edge that pauses for 30 ms every 0.9 s | | None after 3 s |

The simulator has no shared hosts, so it cannot show what the last two rows gain there.

## What failed

- **Pausing second renderings at a delay of two ticks** would have ended them on radios with periodic stalls, which the playout delay covers. Only a
  delay beyond the playout delay counts. The edge's `lateness_ms` was no better: by calculation, independent loss bursts reach its quorum by chance.
- **Playout delay hid a quota from the edge,** which inferred one only from stalls that failed frames. Any stall of 22 ms now counts, except in a feed outage.
- **Lead under a paced quota** missed 0.36% of the refreshes, since it requests several frames at once. Stating no pause while pacing made the lead
  oscillate. The edge now records no pause while it paces.
- **Ending the dwell time after a recovery** made players hop over a middle site while their own still had its penalty.
- **The 450 ms made it worse to arrive at a stalling server:** two players who switched just after its first pause had three gaps of 280 ms. A twin
  whose edge has just paused is no longer switched to.

- **It also kept players on a server whose network stalls,** which the hedges had moved. On 40 machines, ungated switches fell from 975 to 493, but the players
  of one host missed a quarter of their refreshes for a minute, mostly through the test's own relay. Under a CPU quota of a quarter of its demand, an edge could not pass
  the gate either, and its players missed 67 to 81% of their refreshes. Three returns within 2 s, or an evacuation, now end the longer timeout. At 37% stolen
  time, four runs with three returns alone missed 0 to 7%, four with four returns 0.5 to 48%, and two with four returns or an evacuation 72 and 80%, on a busier
  machine. On quiet cores, that combination missed 0% in one run, but gave a saturated host 8 ungated switches where 6 are allowed. Players who are asked to leave therefore
  wait 230 ms, not 130. That gave 1 there, and 0.003% missed in one run under the quota, in which 53 of 70 players still left without the gate.
  Under a lasting link limit it then gave 89 handovers where 80 are allowed, so it now applies only if the edge states pauses.
  An evacuation by the edge's quorum of freezes was not built: one train in a tunnel reaches that quorum.

## Costs

A crash of a server that is known to stall takes about 450 ms to recover instead of 117. Pauses add predicted frames for at least 10 s.

## Real processes

`benchmarks/latency_targets.py --duration 30` on 32 cores, just before 25df257c, with 2,000 players or 40 for H.264. These are all runs on that machine, in milliseconds:

| Condition | Seed | Wait for the host's CPUs in that seed's runs | Result |
| --- | --- | --- | --- |
| `edge-failures` | 5101 | 0.7 s | Recovery p99 117, and 67 in 24 overlaps; 10% overdue |
| `loss-bursts` | 5101, 5102, 5103 | 0.7, 28, 13 s | Pose age p50 52; freeze p99 **17, 50**, 0; **0.056, 0.16, 0.066%** missed |
| `h264` | 5101, 5102, 5103 | The same | Tap p99 94, 98, **147**; freeze p99 0, 0, **33**; pose age p99 36, **52, 69**; **2.5, 4.0, 20%** predicted |
| `long-path` | 5102 | 28 s | Pose age p99 52, also in windows; freeze p99.9 0; 10.7% more frames |
| `blackouts` | 5103 | 13 s | Pose age p99 36, but **136** in windows; freeze p99 0. Simulated, the windows have 36, so the backoff after the host's stalls is the likely cause. |

Three more runs on eight cores with 31% stolen time missed a third of the refreshes or more, and show nothing. In the first two H.264 runs, the only added
delay was the rate controller's queueing time.

## Loss bursts

I suspected the reduced parity or the load generator. In the simulator, three quarters of the misses after the warm-up fell in its first 5 s, and the
later rate was 0.015%: each session needed five gaps to learn that the bursts were random. What remains is each session's first gap. Starting every long path
with the delay would, by calculation, exceed the limit of 15% more frames on a clean one.
