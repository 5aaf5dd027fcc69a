# Logs of 0.5.2 were judged by the larger quorum

**Found by** an independent model's test of that area.

**Symptom.** Three of five voters had committed 82 inputs under 0.5.2. After the upgrade, the gate beside two empty disks and `recover` from the other two voters kept 21, and reported no loss.

**Cause.** Both assumed that four of five voters hold each commit.

**Fix.** While the best log ends without a hash, in a cluster that `recover` has not created, they assume half of the voters, rounded up. A majority is not enough: that release committed
a removal from four voters on two. A majority of empty voters awaits `recover`, except in the migration from format 1, whose instructions lead to that state.

**Cost.** The first start after such an upgrade awaits every one of up to six voters.

**Tests.** `consensus.LegacyLog.*`, `RandomMembership`, and the model's `legacy_log_*`.
