# An idle edge refused recoveries for minutes after a link dip

**Found by** an independent model tester of the clients.

**Symptom.** 28 s after a dip of 2 s on an edge's link, its neighbor died. The 480 recoveries met about 1,000 refusals and took up to 2.5 s.

**Cause.** For 10 minutes after any saturation, [arrivals were ramped](link-speed-expiry.md) from 64, recoveries too. A refused client asks
again after 400 ms, so the crowd needed several rounds.

**Fix.** Recoveries are ramped only for the lifetime of the measurement, 4.5 to 12 s after the last saturation, or while the same speed has
recurred. A faster ramp was not built, since each doubling would still cost a round of 400 ms.

**Test.** `PastLinkDip.refuses_no_recovery_of_a_crowd`, in which 83 of 440 players were served after 600 ms before.

**Cost.** A crowd of recoveries can fill a shaper that was measured only once, as it can one that was never measured. Within the measurement's
lifetime, or after two dips to the same speed, the edge cannot tell a dip from a shaper, and hundreds of recoveries can still exceed 2 s.
