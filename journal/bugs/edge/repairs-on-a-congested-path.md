# Repairs multiplied the load of a congested path

**Found by** the model that ran the whole city.

**Symptom.** Behind a policer that passes 90% of an edge's traffic, the simulated edge sent 4.5 times as much
(`LimitedServer.repairs_do_not_multiply_the_load_of_a_congested_path`).

**Cause.** The edge withheld parity and resends only when its own socket backed up. A loss further on looks like a lossy radio to each client, which asks for more of both.

**Fix.** A fixed repair budget per edge would also starve a crowd on really lossy radios. Each update now reports the stream's loss. When the median exceeds 60%,
`CongestionDetector` withholds all repairs for 2 s. A radio's loss stays, and a bottleneck's falls. In that case the remaining loss counts as an overflow of the link for 2 s,
so the edge measures the speed, sheds, lowers frame rates and sends no parity for 30 s. The attribution must end, or the radios' own loss would lower the speed without bound.

The measurement expires like any other. In a first version the load then settled at 1.4 times, from resends, and peaked at 4.1 when parity returned. With a threshold of
25% after a confirmed trial, the mean of 40 s is 0.92 to 1.17 in 5 seeds. Nothing was measured on real processes.

**Tests.** That test, and `CongestionDetection`.

**Cost and limits.** One byte per update. The load still multiplies for about 1 s before each trial. Without a neighbor, the test's players miss 15 to 28% of their
refreshes, lowered frame rates included. Radios that all lose over 60% get no repairs for 2 s per minute. A bottleneck of fewer than half of an edge's sessions,
or of fewer than 8, is not detected.
With 6 sessions the load is 4.5 times as high (`LimitedServer.known_issue_repairs_*`, which also covers 16 of 40 sessions). A lower threshold was not tried,
since [radio fades](../client/radio-fade-taken-for-congestion.md) already misled the median of 12.
