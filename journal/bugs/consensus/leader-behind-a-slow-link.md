# A leader behind a slow link never transferred leadership

**Found by** a model that tested the logic tier through delaying proxies.

**Symptom.** With 250 ms each way on the leader's link, joins and recoveries failed for as long as the delay lasted. With 500 ms,
nobody got a frame. The followers reached each other at once.

**Cause.** `SuccessorSearch` waits for a probe that outruns a commit, but the probe crosses the same slow link. A transfer also timed
out after at most 400 ms, before the transferee could acknowledge the last entry.

**Fix.** While commits are slow, each follower times its round trips to the other voters (`RoundTripComparison`). The leader transfers
if a follower's slowest samples of 500 ms give a majority sooner than its own fastest, by 50 ms and by a quarter. The transfer's timeout
grows by two round trips. Stepping down without that evidence was rejected: voters that are all slow would pass leadership on forever.

**Tests.** `Failover.moves_leadership_once_from_behind_a_slow_link`. Two more show that uniformly slow links or disks, or a dead
follower, cause no transfer.

**Cost and limits.** The transfer suspends new entries for one round trip.
