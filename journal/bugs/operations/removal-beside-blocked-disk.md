# `member remove` counted a voter with a blocked disk

**Found by** a model that tested consensus on real processes, and one that tested the operator's commands.

**Symptom.** With one follower's `fdatasync` blocked, the removal of the healthy follower was accepted, and commits stopped.

**Cause.** The guard counted every voter that replied, and a blocked voter answers heartbeats.

**Fix.** A voter counts only if it has also stored all but the last 15 commits. The same holds for the leader's own disk. A
promotion needs no such check, since the new voter has caught up and adds to the healthy ones. A disk that blocks within 250
ms before the request is like one that blocks just after it, which no guard can prevent.

**Tests.** `Membership.removal_does_not_count_a_voter_that_replies_with_a_blocked_disk`.

**Cost.** A removal that would leave commits waiting for a voter 250 ms behind is refused.
