# An expired link limit was confirmed only after frames were late

**Found by** `LastingLinkLimit.beside_a_free_neighbor_affects_no_residents` with seed 14, after an unrelated change had shifted the simulator's random latencies.

**Symptom.** The residents missed 0.106% of their refreshes, against a limit of 0.05.

**Causes,** from a trace of every load sample:

1. The link's saturations spanned 4.7 s, and sessions leave only a limit of 5 s. The estimate expired, and all 40 stayed until the next peak, at 24 s. Queues of 4 to 7 ms had stood
   before it, but only one of 8 ms confirmed a limit, and the workers already wait at that length.
2. After an expiry, up to 17 sessions returned within 0.5 s, which is faster than a queue can confirm the limit.

**Fix.** A queue of one poll interval, 4 ms, at both ends of a sample confirms a known limit. For 90 s after a saturation, while the traffic is 25 to 150% of the measured rate,
optional handovers arrive one per sample, and not during an arrival burst.

| Seeds 1 to 100 | Over 0.05% | Mean missed | Worst | Mean handovers |
| --- | --- | --- | --- | --- |
| Before | 3 | 0.0091% | 0.119% | 53 |
| The shorter queue | 1 | 0.0045% | 0.061% | 52 |
| Both | 1 | 0.0045% | 0.072% | 41 |

**Tests.** That test, whose seed 47 fails with the first change alone, and `EgressBudget.a_queue_of_over_a_poll_interval_confirms_an_expired_limit`. Nothing was measured on real processes.

**Cost.** For 90 s after a limit, an edge near that rate takes optional handovers at about 10% of its sessions per second, and at most 20 per second.

**Open.** Seed 67 still fails. Its limit lasted 2.1 s and expired, and a peak of the frame size then saturated the link with 34 sessions, without a queue before it.
The second change saves handovers, but these seeds show no gain in missed refreshes from it.
