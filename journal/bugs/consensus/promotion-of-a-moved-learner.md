# A moved learner could not be promoted

**Found by** an independent tester (a model), as a lead that the test below confirmed.

**Symptom.** `member add` failed for a learner that had moved as the manual describes.

**Cause.** A move leaves the old address in the log, and the leader refused every request with a member's id and another address.

**Fix.** A promotion may carry a new address, which it records. It still needs the learner's replies, and an address that no other member has.

**Test.** `test_a_moved_learner_is_promoted`.

A tester (a model) then noticed that a promotion also recorded a mistyped address. A new address must now be the one that the learner
has announced (`Membership.promotion_is_refused_with_an_address_that_the_learner_does_not_have`).
