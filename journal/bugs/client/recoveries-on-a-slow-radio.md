# A player's slow downlink started a loop of recoveries

**Found by** an independent model tester of the clients.

**Symptom.** On a downlink of 500 kbit/s with a queue of 200 ms, large frames got through about twice a second. The client then tried about
70 recoveries in 30 s, whose keyframes shared that link. The longest gaps were 7 to 23 s, and 4.5 to 6.9 s without other edges in reach.

**Cause.** Any reply within 250 ms [confirmed that the source was starved](sources-without-frames.md). A shorter queue drops shards but
passes small replies. The confirmation lasted until the next frame, and most failed attempts started no backoff.

**Fix.** `WitnessQueueMonitor` keeps each probed server's least round trip across searches. A server is no witness of starvation for 2 s after
a reply that differs from it by 45 ms, or by a quarter of the source's queue if that is more. A failed replacement of a starved source
starts the backoff, and the starvation must be confirmed again.

| Design | Attempts of 3 simulated players in 12 s | Of 6 real players in 30 s |
| --- | --- | --- |
| Before | 118 | about 420 |
| A queued reply of any server discards the evidence | 6 | 17 |
| Each server judged alone, against half the source's queue, and the backoff | 16 | 44, 50 |
| Against a quarter, and a new confirmation after each failure | 2 | 11, 6 |

The second design would let one slow neighbor keep players on a starved source. With the last, the longest gaps are 4.3 to 6.9 s.

**Tests.** `InterStream.tries_at_most_one_recovery_per_player_while_its_frames_overflow_the_queue_of_the_radio`, and
`SourceFailure.a_source_with_a_growing_queue_is_replaced_beside_a_site_with_its_own_queue` against the second design.

**Cost.** Probes that all pass while the queue has drained still start a single attempt. After a failed attempt, a source that really is
starved is left 0.4 to 0.8 s later. [Jitter looked like a queue too](starved-source-behind-jitter.md).
