# Loss recovery

## Problem

One lost frame freezes a handover, and a handover's window has about 85 frames. The design study's model left 46% of
handovers frozen at 1% loss in bursts of 3 with two parity shards. It had not tried retransmission or spreading in
time, and had no answer to the 40 ms blackout of a radio handover. I repeated the burst case on the real state
machines: p99 freeze 33.3 ms, and 0.73% of all refreshes missed.

All figures are simulated, with `scripts/simulate_link.sh`, seed 1, about 1,100 handovers each. Times are in
milliseconds and bytes are per displayed frame. That scenario spends 14% of its time in handovers, far more than rush
hour does, so it overstates the cost of anything that applies only to handovers. The rejected options were
measured on the code of the time.

## Burst loss

| Option | Freeze p99 / p99.9 | Missed | Pose age p99 | Tap p99 | Bytes |
| --- | --- | --- | --- | --- | --- |
| Two parity shards | 33.3 / 50 | 0.73% | 38 | 89 | 4,672 |
| Adaptive parity: 4, and 6 in handovers | 16.7 / 33.3 | 0.30% | 39 | 86 | 6,840 |
| Retransmission, with a 49 ms lead | 0 / 16.7 | 0.0052% | 50 | 85 | 4,735 |
| Both in full (the first implementation) | 0 / 16.7 | 0.0055% | 49 | 85 | 6,856 |
| Both in full, and both in every handover | 0 / 0 | 0.0039% | 49 | 86 | 6,868 |
| **Retransmission first, parity for what remains** | 0 / 16.7 | 0.0055% | 50 | 86 | 5,028 |

Parity is weak against bursts, because each shard cuts the loss by only a third. A resend is a new draw after the burst,
costs almost no bandwidth, and needs 15 ms more pose age.

The chosen rule counts two risks, a lossy link and a handover. The first risk enables resends and the second adds two
parity shards. Where no resend fits, each risk adds parity. Against retransmission alone that halves the frozen
handovers, from 4 to 2 of about 1,100, which is too few to be sure of. The combination is the default mainly because
long paths have only parity. Full parity had the best p99.9, on one seed, but takes 37% more bytes on a bursty link and
6.5% more on the reference link (4,940 against 4,637). Seeds 2 and 3 gave the default the same freeze figures.

**Parity spread in time was not built.** It would send a frame's parity after the next frame's data. The link's loss
model advances per packet, so only the packets in between help. I computed the loss of a frame with 2 data shards from
that Markov chain:

| Parity shards | Back to back | After the next frame |
| --- | --- | --- |
| 2 | 0.59% | 0.13% |
| 4 | 0.26% | 0.028% |
| 6 | 0.12% | |

Even 0.028% freezes 2.4% of handovers, and the parity arrives 16.7 ms later. That is the pose age of a resend, with
five times its missed refreshes and about 45% more bytes. It could help on a path too long for a resend, where the
default misses: at 15 ms one way, p99 freeze is 16.7 ms.

## Independent loss

- At 2% and 5%, pose age p99 was 66 ms, because a lost pose was replaced by the previous one. With a 49 ms lead the next
  pose arrives before the deadline, and using that one gave 49 ms.
- Loss that starts suddenly precedes its detection, so every handover now enables resends. On the reference link that
  costs 3 bytes per frame (4,637 against 4,634).
- Loss was first counted by each frame's missing shards. That missed whole lost frames, which are most of the losses if
  a frame has one data shard: a test with such frames froze a handover. Gaps in packet numbers see those, and do not
  mistake a late edge for loss.
- On a long path the first implementation's resend check preceded the frame's arrival, so it would have asked for every
  frame again. A resend now needs a lead of two round trips plus 15 ms.

## Limited bandwidth

Congestion looks like loss, and the answer to loss was more traffic. The client now estimates the bandwidth from the
spacing of a frame's shards, and spends only what is spare.

- A resend takes 10 or more shards. Allowing resends whenever one fitted missed 0.5% of refreshes at 70% utilization.
  Requiring room for one on every tick, and sizing by the largest recent frame, missed none.
- At 4,000 kbit/s, equal shares left both streams without parity, and p99 freeze was 16.7 ms. Giving the displayed stream
  the first shard made it 0. The 7 handovers that still froze lost a frame right after the switch, which had been
  requested with the twin's share.

## A 40 ms blackout

| Option | Freeze p99 / p99.9 | Missed | Pose age p99 | Tap p99 | Bytes |
| --- | --- | --- | --- | --- | --- |
| Nothing (the first implementation) | 33.3 / 50 | 0.33% | 35 | 87 | 4,661 |
| **The default, which treats the link as lossy** | 33.3 / 33.3 | 0.22% | 50 | 86 | 4,981 |
| 40 ms more lead in handovers, alone | 50 / 50 | 0.29% | 76 | 87 | 4,671 |
| Lead, resends and presentation delay, also near boundaries | 0 / 0 | 0.0047% | 76 | 119 | 5,090 |
| The same without resends | 50 / 50 | 0.34% | 76 | 120 | 6,904 |
| The same with prediction instead of the delay | 16.7 / 16.7 | 0.011% | 80 | 121 | 6,040 |
| The same in handovers only | 0 / 0 | 0.011% | 76 | 120 | 5,022 |
| The same with 35 ms | 16.7 / 16.7 | 0.007% | 71 | 114 | 5,086 |
| The same with 30 ms | 16.7 / 16.7 | 0.016% | 66 | 110 | 5,075 |
| The same with 20 ms | 16.7 / 16.7 | 0.17% | 55 | 99 | 5,066 |

I expected an earlier render to suffice. It made the freeze longer: the blackout still swallows two or three frames,
and the lead only buys the time to ask for them again. Prediction failed too, because two sites predict from different
state ticks: 34% of frames were predicted and 427 of 1,079 handovers were cancelled. Rendering early near a boundary
halves the missed refreshes, since the blackout follows the position and not the handover.

A frame displayed at the end of a blackout has a pose from before it, so no scheme has both no freeze and a pose age
below 40 ms plus the round trip and margins. The lead must be there before the first blackout, so it would cost every
link its pose age guard. It stays off by default. **The default misses the freeze limit in blackouts.**

Not tried: a second, speculative render of each tick near a boundary, displayed only if the fresh one is lost. It would
age only the two or three frames in the blackout, but needs a second renderer, since renderers have temporal state.

## A lossy path to the destination

With heavy loss towards one site only, resends and parity still produced six consecutive matches, and the player left a
healthy source for missed refreshes. The switch now waits while the twin's share of lost datagrams, over about 32 ticks,
exceeds the source's by a limit. A wait was chosen over an immediate cancellation, since one burst on the shared radio can
hit the two streams unevenly. Simulated, 60 players who ride to the lossy site:

| Loss | No limit: handovers, freeze p99, missed refreshes | Limit of 8 points: handovers, missed refreshes |
| --- | --- | --- |
| 5% | 60, 0, 0.003% | 60, 0 |
| 10% | 60, 0, 0 | 59, 0.003% |
| 15% | 60, 0, 0.005% | 15, 0 |
| 20% | 60, 0, 0.03% | 1, 0 |
| 30% | 60, 17 ms, 0.33% | 0, 0 |
| 60% | 33, 133 ms, 4.9% | 0, 0 |

Eight points held back handovers that were harmless, so the limit is 12. On real processes without a limit, 0, 1 and 13
of 60 handovers froze at 10%, 20% and 35%.

A lossy attempt at first lasted the gate's 3 s, longer than a site's first backoff, so a draining site's players
alternated between two lossy neighbours: 64 to 74 of 100 left. With a cancellation after 1 s, all 100 did. Three lossy
neighbours then used up the three attempts of 30 s, and 41 to 48 left. Exempting a drain from that limit was rejected,
because a site that sheds sessions in a flood would thrash. `twin_lossy` now counts as a refusal, and all 100 leave.

The limit misses 10% loss in bursts of 5: 16 of 60 real handovers froze after the switch. An overlap of 12 frames often
sees no burst at all, so this was left as a limit.

## Recovery on a very lossy link

At 60% loss each way, 16% of the round trips succeed, and a search spent most of its time waiting for a probe's reply.
Simulated, five seeds of 400 players whose site is killed; the counts are players above 2 s:

| Variant | 40% | 50% | 60% |
| --- | --- | --- | --- |
| Before | 9 | 63 | 358 |
| Urgent requests every 10 ms once overdue; extra probes after an unanswered request, or if the source's stream was lossy; a site that did not answer is excluded for 150 ms, not 500 ms | 0 | 0 | 13 |
| **Also 8 ms between those probes if the stream was lossy** | 0 | 0 | 3 |

The test of this demanded no late recovery among 40 players of one seed, which the last row's rate misses in 6% of seeds. A change of the
logic tier's timing made that seed fail, with 2.2 s; seeds 2 to 40 had none among 1,560. It now allows 2 among the 400 players of seeds 1 to 10,
which detects a rate of 1.6% where the former detected 7%.

The parts of the second row were not measured singly. An unanswered request alone keeps 25 ms, because an overloaded site
also leaves requests unanswered.

At 35% and 50% loss, 26 to 43 of 180 joins took a site kilometres away, because the nearest one's two or three probes were
lost, and then froze in the handover back. Probing the nearer silent sites every 8 ms left 0 to 4, and asking a site again
after one unanswered request 0 to 2. Those still freeze, since such a link misses refreshes at any time.
