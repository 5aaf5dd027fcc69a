# Elections retried faster than slow disks could answer

**Found by** a model that tested consensus on real processes.

**Symptom.** With `fdatasync` at 70 ms, each death of the leader took three terms and froze frames. With 30 ms and a round
trip of 20 ms, `member remove` of the leader timed out after 36 terms.

**Cause.** A candidate retried after 35 ms, which discarded the votes in flight. A vote needed two syncs in series. A leader
resumed its log 80 ms after it began a transfer, so the transferee's log was too short when its request arrived.

**Fix.** Voters report their write latency in their gossip, which also measures the round trip. A candidate, and a voter that
has granted a vote, wait 1.5 times the majority's latency, and a transfer twice the transferee's, each at most 400 ms. The
doubling remains for latencies that are not measured yet. With syncs of 15 ms or more, a candidate asks for votes while it stores its term, and counts
them once that is durable, which saves one sync.

**Tests.** `Failover.takes_one_term_on_slow_disks` and `Membership.leader_is_removed_despite_slow_disks_and_links`. The
simulator draws elections on slow disks.

**Cost.** `PositionReply` has one more field. On slow disks, a split vote or a failed transfer lasts up to 400 ms. A failover
still takes 130 ms and three syncs, so much slower disks exceed the 500 ms that edges predict.
