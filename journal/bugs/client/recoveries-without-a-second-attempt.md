# Two recoveries made no second attempt

**Found by** model developers and testers of earlier releases.

| Symptom | Cause | Fix |
| --- | --- | --- |
| On a radio with jitter, a player whose one attempt to leave an edge without frames had failed stayed for 30 s | [Jitter looks like a queue on the radio](starved-source-on-a-queued-radio.md), which no other edge cures | From 1.55 s without a frame on, it tries again whenever its link measures too wide for the frames to fill a queue. |
| A recovery whose renderer hung in its first frame on the only edge took 2.2 s | The client left a late renderer only for another server | At 1.55 s it asks the same server once more, if that has a ready renderer. |

1.55 s is the limit of 2 s less one attempt's timeout. A search that awaits a load also probes once more at 1.74 s, the last time at which a renderer that has become ready helps.

Jitter disturbs the measurement of the link, so about a quarter of those players still need over 2 s, and none needed 7 s on four seeds. These criteria freed all sooner, but repeated attempts behind a queue,
where three players may make three in 12 s:

| A further attempt needs | Behind a queue |
| --- | --- |
| Only 1.55 s without a frame | 18 attempts |
| Losses that hit heads as often as tails | 18, since a paced stream loses evenly |
| Delays whose deviation exceeds 0.7 of their mean | Up to 6, on 4 of 12 seeds |
| No delays within half their mean for 2 s | 4 on 2 of 12 seeds, and it did not free all either |

**Tests.** `TileStream.leaves_such_an_edge_within_7_s_*` and `LoadDelayTest.a_recovery_replaces_such_a_renderer_*`.

**Cost.** On the only edge, a first frame that takes over 1.5 s is given up once, and takes a second renderer.

**Open.** `TileStream.known_issue` keeps the limit of 2 s. Two others need two instances of one session that load or attach at once, and the log keeps only the newest beside the source. A destination that dies
during a load costs a second load. After a restart of the logic tier, an attach that never commits would have to be given up after 200 ms, when attaches are slowest. That was not built.
