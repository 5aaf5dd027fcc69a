# Short blackouts were taken for chance losses

**Found by** an independent model's review of [the timeouts for requests](../../request-timeouts.md).

**Symptom.** With blackouts of 20 to 30 ms at cell boundaries, 11 to 14 of 48 simulated handovers froze, against 6 to 7 in 0.6.0.

**Cause.** The edge rendered the frame of a lost request after its timeout, and sent it into the same blackout. The client then saw one late resend, which it ignores
as a chance loss unless it recurs, so it reported no gap to the city. The first guess, that such gaps were measured too short, was wrong.

**Fix.** A resent frame with an older pose than its request's has lost a datagram in each direction, so it counts as a gap. Six of 48 freeze again, for 20, 30 and 50 ms, over six seeds.

**Cost.** With 30 ms, 78% of the frames are predicted, against 48% without the timeouts. The tap latency p99 is 149 ms in both.

**Test.** `LateRequests.the_first_few_riders_teach_the_others_a_short_blackout`.
