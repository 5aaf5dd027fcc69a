# A stall inflated the estimate of a policer

**Found by** an independent model's review.

**Symptom.** Samples with a stall of 45 ms in 50 raised the pacing rate to ten times the policer's.

**Cause.** Such a sample counts its bytes for the time outside the stall. A policer's bucket fills during the stall, and passes the burst at any rate.

**Fix.** That correction ends at the rate of the latest sample without a stall.

**Test.** `EgressBudget.a_stall_does_not_raise_the_estimate_of_a_policer`.
