# Waiting joins were admitted at each dip of the frame cost

**Found by** an independent model's test of that area.

**Symptom.** 750 joins waited beside 100 residents on 22% of a core, and the cost of a frame varied by 40%. The residents missed 3.0% of their refreshes (simulated).

**Cause.** Peaks of the cost exclude stolen time, and were compared with the whole supply. On a shared core they thus never bound, and the edge admitted 227 sessions at the dips, where 115 fit at the peaks.
Handshakes also took half of the time that was spare at a dip, just as the cost rose again.

**Fix.** For joins and optional handovers, the peak must fit beside the time that is stolen at present. Handshakes get half of what that peak leaves.

| Change | Missed |
| --- | --- |
| Only the handshakes, which were the first guess | 3.0% |
| Only the peak | 0.29% |
| Both | 0.024% |

A herd that fills an empty edge now also leaves its peak, so joins do not refill it while the players idle. Their play then takes 99% of the edge instead of 116%.

**Tests.** `CheapFrames.a_waiting_herd_does_not_affect`, and the first expectation of `LimitedServer.known_issue_keeps_slack`.

**Cost.** An edge that is over 45% busy with stolen time, or that a herd has filled, admits fewer joins for 20 to 40 s, down to half.

**Open.** On real processes, `benchmarks/overload.py --experiments herd --duration 25` still misses its 0.05%: 0.294, 0.067 and 0.079%, against 0.229, 0.213 and 0.244% before. Those runs had four cores
of a busy machine with 1.4 to 2.5% stolen time, and are not traced. An empty edge admits a herd at the stated cost. A ramp from half of the capacity was not built: joins that fit would be refused, and go to a more distant site.
