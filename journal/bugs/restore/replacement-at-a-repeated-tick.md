# A replaced client was told that it may reconnect

**Found by** the simulator, in one of 5,000 new seeds.

**Symptom.** A second handle resumed a session just after a cold copy's restore. The first ended with `session_rolled_back`, so its
application could reconnect and end the successor.

**Cause.** Another incarnation that began at a tick at which this one was live counted as a predecessor that a restore had revived. A cold
copy repeats ticks until an edge reports later ones, so a successor can begin there too.

**Fix.** The edge passes that tick on, and the client compares it with its own join.

The simulator's checker had the same mistake: it blamed a lost input on the first restore that had rolled back its tick. It now uses the
restore that discarded that input.

**Test.** `SessionTracker.end_at_a_repeated_tick_is_a_replacement_only_after_the_join`.

**Cost.** None.
