# Handovers froze until the boundaries' blackouts were learned

**Found by** model testers of earlier releases: with blackouts of 40 ms from the first second, 6 of 103 handovers froze.

**Cause.** A boundary profile needs three episodes, so that one event cannot give a quarter of all play more latency. That
takes about 10 s, and the first handovers come after 3 to 5 s.

**Fix.** The log's digest also has the gaps that it only suspects: two at boundaries, which the rate elsewhere does not explain.
Edges then set `are_paths_long`, so only handovers get slack. Clean exposure of 200 s per gap ends a suspicion. The digest is no part of the state, so
logs replay as before. With one gap, a single bad radio raised a suspicion.

Four simulated cities of 150 and 300 players without a warm-up froze 0 of 423 handovers, against 4 of 423.

**Test.** `CityLearning.handovers_are_protected_before_the_boundaries_are_learned`.

**Cost.** Three bytes in the feed's digest. A false suspicion adds parity, and raises the pose age near handovers.

**Open.** If a city's first blackouts fall into handovers, those freeze:
`KnownIssue.handovers_bridge_radio_gaps_that_are_not_yet_learned`. Until its first blackout, that run equals one on the
reference link. Bridging 40 ms takes about 60 ms of slack, and the guard of 50 ms on pose age leaves 25. Slack from a cluster's
first second would thus break the guards of every short or small clean run, such as `Display.early_frame_requests_keep_the_guards`.
The same holds for a first CPU stall and for a step of the delay.
