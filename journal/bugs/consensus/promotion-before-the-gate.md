# A voter's death during `member add` stopped play

**Found by** a model that tested the logic tier on real processes.

**Symptom.** Three of four nodes ran, and had no leader until the fourth returned.

**Cause.** A new node that misses one voter at its start passes only the learner's rejoin gate. It took the voter's gate after its
promotion, when commits already depended on it, and that gate needs either every voter or a new commit.

**Fix.** Replies to the leader say whether the node may vote. Otherwise the leader tells it to take the gate, and promotes it afterwards.

**Test.** `Membership.death_during_the_promotion_of_a_learner_that_missed_a_voter_stops_no_commit`.

**Cost.** One byte per reply. A learner that cannot pass is not promoted, and feeds no edge while `member add` runs and for 2 s longer.
