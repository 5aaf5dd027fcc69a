# Stalls of a host's network moved its players without the gate

**Found by** runs of 10,000 players on 63 machines without any fault: 58 to 354 ungated switches against a guard of 4, and thousands of cancelled hedges.

**Cause.** If other edges answered and the source did not, a client assumed a crash: it hedged at once, and switched after 130 ms. Only the edge's own pauses lengthened that time. A stall of its network does not show in them,
and often has no precursor. In one run, no such gap exceeded 10 refreshes.

**Fix.** On a path that is longer than a direct radio link, a source may be silent for 230 ms beyond its stall sum, up to 450 ms. The hedge starts 130 ms before that.

**Test.** `HedgedRecovery.a_long_path_outwaits_a_first_stall_of_200_ms_and_still_replaces_a_crashed_source`.

**Cost.** A crash on such a path takes 230 to 450 ms of silence instead of 130, also in an overlap whose twin has not passed the gate.
