# `member add` succeeded before a pending removal

**Found by** a model that tested consensus on real processes.

**Symptom.** After a `member remove N` that timed out, `member add N` printed "node N is a voter". The removal committed
afterwards.

**Cause.** The command saw N in the committed membership, and `is_membership_settled` ignored an uncommitted change.

**Fix.** The membership is not settled while a change is uncommitted. The command then waits for the removal, and adds the
node again. `member remove` after a pending addition has the same check.

**Tests.** `Membership.is_not_settled_while_a_change_is_uncommitted`.

**Cost.** None.
