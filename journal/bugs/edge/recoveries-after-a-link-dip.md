# An idle edge refused recoveries for minutes after a link dip

**Found by** an independent model tester of the clients.

**Symptom.** 28 s after a dip of 2 s on an edge's link, its neighbor died. The 480 recoveries met about 1,000 refusals and took up to 2.5 s.

**Cause.** For 10 minutes after any saturation, [arrivals were ramped](link-speed-expiry.md) from 64, recoveries too. A refused client asks
again after 400 ms, so the crowd needed several rounds.

**Fix.** Recoveries are ramped only for the lifetime of the measurement, 4.5 to 12 s after the last saturation, or while the same speed has
recurred. A faster ramp was not built, since each doubling would still cost a round of 400 ms.

**Test.** `PastLinkDip.refuses_no_recovery_of_a_crowd`, in which 83 of 440 players were served after 600 ms before.

**Cost.** A crowd of recoveries can fill a shaper that was measured only once, as it can one that was never measured.

**Right after the dip,** hundreds of recoveries still took over 2 s, because nothing but time ended the ramp. Now the first recoveries disprove the speed once the
link has carried 1.2 times as much for 0.2 s. In `PastLinkDip.a_crowd_recovers_within_2_s_right_after_the_dip`, all 400 are admitted after 1.4 s.
A link that has only partly returned can thus be filled by recoveries too.
