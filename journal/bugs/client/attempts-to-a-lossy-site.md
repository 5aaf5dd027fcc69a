# Handovers to a lossy site bypassed the limit on attempts

**Found by** an independent model's test of handovers.

**Symptom.** A player beside a site of four servers whose path lost 25% started 12 handovers in 30 s, where the limit is three.

**Cause.** `twin_lossy` only penalized one server. It was exempt from the limit so that [a drain passes lossy neighbors](../../loss-recovery.md).

**Fix.** The exemption applies only while the source asks its players to leave.

**Test.** `AttemptLimit.covers_the_handovers_to_a_lossy_site_of_four_servers`.

**Cost.** After three lossy twins, a player waits for up to 30 s even if a fourth server's path is good.
