# A reverted voter passed as intact

**Found by** a reviewing model, and reproduced on real processes by another. One of three voters, or two of five, returned with their records, and 51 to 70 taps were lost.

**Cause.** Clocks were the only evidence of a revert.

**Fix.** A stop or pause of over 2.5 s takes the full gate. **Cost:** beside a dead voter of three, that stops commits until the dead one returns.

**Remainder.** A return to a snapshot of age T leaves the node, and every peer that was cut off from it, in the state that a pause of T
leaves. Only a bound of 0 is therefore exact, and every scheduling delay exceeds it. 2.5 s is a choice: it keeps a unit's restart after 1 s
intact. After a younger snapshot, the surviving holder keeps its log and [reports the fork](fork-detection.md).

**Test.** `RevertedVoter.*` in `tests/consensus/rollback_test.cpp`. Not yet run without the fix.
