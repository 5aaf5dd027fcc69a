# A drain never asked a neighbor with a long round trip

**Found by** an independent model's test of clients.

**Symptom.** If the only neighbor's round trip was over 135 ms longer than the source's, a drain lasted until its deadline, and its players then recovered there without the gate.

**Cause.** The probe timed out by the source's round trip, and each repetition did the same. A slow first reply also needs a second probe, which the deadline did not allow.

**Fix.** A site that was unavailable before gets 250 ms, and the first reply extends the deadline by one more such round trip.

**Test.** `Drain.reaches_a_neighbor_whose_round_trip_is_200_ms_longer`.

**Cost.** A player who must leave spends 250 ms instead of about 140 on each further probe of a dead site.
