# Handovers froze until the boundaries' blackouts were learned

**Found by** model testers of earlier releases: with blackouts of 40 ms from the first second, 6 of 103 handovers froze.

**Cause.** A boundary profile needs three episodes, so that one event cannot give a quarter of all play more latency. That
takes about 10 s, and the first handovers come after 3 to 5 s.

**Fix.** The log's digest also has the gaps that it only suspects: two at boundaries, which the rate elsewhere does not explain.
Edges then set `are_paths_long`, so only handovers get slack. Clean exposure of 200 s per gap ends a suspicion. The digest is no part of the state, so
logs replay as before. With one gap, a single bad radio raised a suspicion.

Four simulated cities of 150 and 300 players without a warm-up froze 0 of 423 handovers, against 4 of 423.

**Test.** `CityLearning.handovers_are_protected_before_the_boundaries_are_learned`.

**Cost.** Three bytes in the feed's digest. A false suspicion adds parity, and raises the pose age near handovers.

**Open.** If a city's first blackouts fall into handovers, those freeze:
`KnownIssue.handovers_bridge_radio_gaps_that_are_not_yet_learned`. Until its first blackout, that run equals one on the
reference link. Bridging 40 ms takes about 60 ms of slack, and the guard of 50 ms on pose age leaves 25. Slack from a cluster's
first second would thus break the guards of every short or small clean run, such as `Display.early_frame_requests_keep_the_guards`.
The same holds for a first CPU stall and for a step of the delay.

## Slack for every handover

A trial gave every handover the whole latency budget. The tests of an unlearned blackout, a delay step and a CPU stall of 60 ms then
had no freeze. A simulated rush hour of 150 players on the reference link missed three guards, so it was reverted:

| | Guard | Default | Trial |
| --- | --- | --- | --- |
| Tap latency p99 | 120 ms | 91 | **148** |
| Pose age p99 | 50 ms | 36 | **136** |
| Predicted frames | 0.5% | 0 | **12.1** |

A frame that is displayed during a gap must have arrived before it, so its pose is older than the gap plus a round trip. Nothing
announces a first gap, and handover windows hold over 1% of the frames. With one frame per tick, no policy meets both limits. A second,
earlier frame of each tick could, but needs a third renderer. Requesting the twin only after the boundary would move the freeze out of
the measured window without helping the player, so it was not tried.

The same bound decides the other cases. A stall of both edges sends no frame, and a step of the one-way delay from 3 to 30 ms delivers none for 27 ms.
A pose age of 50 ms leaves about 25 ms of slack, so either misses a refresh, whatever the client does afterwards. Only a stall's cause can be removed.
A lower priority during a logic node's start would remove one, but was not built: a process without capabilities cannot raise its priority again.

With 120 players, six logic restarts and all processes on two cores of a saturated machine, 55 to 126 of about 470 handovers froze, the worst mostly just after a start.
A profile found no single step to remove. A start's first 0.6 s take about 130 ms of CPU time: half in the kernel, 30% in libcrypto, and 12% in the
dynamic loader and Highway's timer calibration.

With the defaults, blackouts of 40 ms and no warm-up, three more simulated cities of 300 players froze 0 of 323 handovers.

Spikes of 210 ms froze handovers in the trial too, and no slack within a tap latency of 200 ms bridges them:
`KnownIssue.handovers_bridge_recurring_delay_spikes`. [Site selection](../../site-selection.md) has the attempts for
`KnownIssue.handovers_of_vehicles_are_not_overdue_with_25_m_of_position_noise`.
