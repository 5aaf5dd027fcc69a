# An overflow that hit a minority of the sessions goes unnoticed

**Found by** a simulated test whose seed had passed by chance. Another change shifted its random numbers.

**Symptom.** After a dip of a shared path with a queue of 50 ms, repairs kept the load at up to five times the need for 17 s, in 5 of 48 seeds.

**Cause.** Each session's frames keep their phase within the tick, so the full queue dropped those of the same four or five of twelve sessions, which lost 50 to 90%.
The median loss was 0, so the edge ignored their reports.

**A fix that was undone.** A loss of a third or more also counted as shared if over a quarter of the sessions had it, and none of 48 seeds flooded. Its tester then put 12 of 40 players behind a bottleneck of their own,
on real processes. Each cut of the estimate left them lossy, so the 28 others fell to 26 to 55% of their frames, against 99.9% before. A fix must withhold only the repairs of the lossy sessions, and set no limit for the edge.

**Test.** `DippingPath.known_issue_with_a_queue_of_50_ms_is_not_flooded_15_s_after_a_dip`. It was the first assertion of the test with a queue of 600 ms.
