# Two healthy voters never elected a leader

**Found by** an independent model that tested consensus on real processes. After a 0.4 s partition and one death, nothing committed.

**Cause.** libraft answers a pre-vote in the request's term. The longer log was refused for its term, and never learned the higher one.

**Fix.** A refusal carries the voter's own term if that is higher.

**Test.** `Election.*` in `tests/consensus/rollback_test.cpp`.
