# A recovery waited behind its own probes

**Found by** the simulator, when an unrelated disk write shifted its random latencies.

**Symptom.** On an uplink of 64 kbit/s, a recovery from a crash took 4.6 s.

**Cause.** A server's first slow reply was ignored until a later probe was answered, since the server may have been paused. Here the probes themselves were the queue.
A false suspicion had just sent another round, so the first accepted reply came after 1.3 s. Two attempts then timed out while their datagrams were still in that queue.

**Fix.**
- A recovery accepts a slow reply if the previous one was slow too and the round trip has risen by over 10 ms. A paused server's round trips fall.
- On a recently saturated uplink, a destination's silence counts from the last delayed reply to an earlier request.

| Simulated recoveries of 2 s or more | Before | After | Median before and after, in s |
| --- | --- | --- | --- |
| 64 kbit/s, queue of 100 packets | 2 of 300 | 0 | 1.33, 1.03 |
| 64 kbit/s, 3 packets | 1 of 80 | 0 | 0.76, 0.69 |
| 64 kbit/s, 3 packets, round trip of 60 ms | 14 of 100 | 1 | 1.55, 0.86 |
| 64 kbit/s, 10 packets, round trip of 60 ms | 6 of 40 | 0 | 1.29, 1.09 |
| 96 kbit/s, 100 packets | 1 of 40 | 0 | 1.01, 0.65 |

**Rejected.** In the first row's setting:
- Accepting slow replies alone left 1 of 150 late, with a 90th percentile of 1.92 s. The timeouts alone left 2 of 100.
- Fewer updates for the silent source made 21 of 150 late.
- Pacing retransmissions at half the measured capacity, in addition, gave a median of 0.64 s, and ended 38 of 40 recoveries after a tunnel within 2 s instead of none.
  But it counts dropped probes as queued, so with a queue of 3 packets, 3 of 40 were late.

**Tests.** `SlowUplink.gets_no_burst_of_resend_requests_that_delays_a_recovery` and `SlowUplink.recovery_from_a_crash_*_with_any_queue`.

**Cost.** On a limited uplink, a dead destination is left up to one queueing delay later. After a tunnel at 96 kbit/s, the longest of 20 recoveries took 1.27 s instead of 1.17.

**Open.** At 64 kbit/s, a recovery after a tunnel does not end, and one in 100 of the third row is late.
