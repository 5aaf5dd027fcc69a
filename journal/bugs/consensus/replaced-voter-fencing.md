# A replaced voter's old process still voted

**Found by** an independent model that tested consensus on real processes. A partition gave two leaders, and 46 to 61 acknowledged taps were lost.

**Cause.** Only the rejoin gate compared generations.

**Fix.** Every message carries its sender's generation, and Raft ignores an earlier one. A process that learns of a later generation
of itself takes the gate again. It does not exit, since a failed earlier start can leave such a generation behind. With more than three
voters a candidate may not know the generation, so each voter sends its table before its vote.

**Test.** `ReplacedVoter.*` in `tests/consensus/rollback_test.cpp`.
