# A suspended join resumed late on a dropped flow

**Found by** an independent model's test of request histories.

**Symptom.** A device slept with its first probes in flight, and its NAT dropped the flow. Frames came 2.2 s after it woke, at a round trip of 120 ms.

**Cause.** The replies had waited in the socket, so the suspension counted as a round trip and added 1 s to the flow's timeout.

**Fix.** The client subtracts the time by which it has overslept its own deadline.

**Test.** `SuspendedJoin.has_a_frame_within_2_s_of_its_resumption_on_a_dropped_flow`.
