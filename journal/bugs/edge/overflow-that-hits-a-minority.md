# An overflow that hit a minority of the sessions went unnoticed

**Found by** a simulated test whose seed had passed by chance. Another change shifted its random numbers.

**Symptom.** After a dip of a shared path with a queue of 50 ms, repairs kept the load at up to five times the need for 17 s, in 5 of 48 seeds.

**Cause.** Each session's frames keep their phase within the tick, so the full queue dropped those of the same four or five of twelve sessions, which lost 50 to 90%.
The median loss was 0, so the edge ignored their reports.

**Fix.** A loss of a third or more also counts as shared if over a quarter of the sessions have it. The controller still needs tail losses, which a radio's fade lacks. None of 48 seeds floods.
The upper quartile of any loss gave the same in 24 seeds, but would let more ordinary radios count.

**Cost.** If over a quarter of an edge's players share a bottleneck of their own, the edge now takes it for its link's. That needed half of them before.

**Test.** `LimitedServer.a_path_with_a_queue_of_600_ms_is_not_flooded_15_s_after_a_dip`, unchanged.
