# A recovery congested its own uplink

**Found by** an independent tester (a model).

**Symptom.** On an uplink of up to 160 kbit/s, no frame came after the edge's death or a long tunnel. Neither did a join complete if the round trip had
risen by over 130 ms during its search. Each attempt ended with `no_reply`.

**Cause.** The timeouts used the search's least round trip, so every admission came too late. Updates and resend requests for the dead source, and a pose history
with each update of the replacement, sustained the queue.

**Fix.** The timeouts and the attach's retransmissions include the latest excess round trip. A source that has been silent for 1 s, or for 130 ms while an attempt meets a queue,
gets 10 updates per second
and no resend requests. Behind a queue, a replacement gets the history once.

| Simulated recovery from a kill, with a queue of 10 packets | 64 kbit/s | 128 kbit/s |
| --- | --- | --- |
| Before | None in 10 s | None in 10 s |
| First version of all three changes | 1.3 s | 0.8 s |
| Without the timeouts | None in 10 s | 0.8 s |
| Without fewer updates, with which no tunnel ended | 1.3 s | 0.8 s |
| With repeated histories | 2.5 s | 1.8 s |

Short queues needed [a second fix](retransmissions-on-a-slow-uplink.md).

**Tests.** `SlowUplink.recovery_takes_under_2_s`, `Join.completes_if_the_round_trip_has_risen_during_its_search` and `KnownIssue.recovery_on_an_uplink_*`.

**Cost.** Frames resume up to 100 ms later after an outage of over 1 s. A replacement whose history is lost starts without it.
