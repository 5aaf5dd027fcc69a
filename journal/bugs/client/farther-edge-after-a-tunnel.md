# After a long tunnel, players resumed on a farther edge

**Found by** an independent tester (a model).

**Symptom.** After a tunnel of 7 s, 13 to 16 of 20 simulated players who stood at one site resumed on another, and stayed there for 11 s.

**Cause.** A regression of [the shorter wait](bounds-on-long-paths.md) for an expired instance. The source failed at the first reply, and a search of
that age waits for no pending reply. The first reply after an outage comes from whichever site's retransmission was due, often the distant probe's.

**Fix.** The first reply after an outage makes every older unanswered probe due at once. The search waits for those of nearer sites for that
reply's round trip and 45 ms.

**Test.** `LongTunnel.ends_on_the_nearest_edge`, at four round trips.

**Cost.** Up to one round trip after a tunnel, and 45 ms more if a nearer site is down.
