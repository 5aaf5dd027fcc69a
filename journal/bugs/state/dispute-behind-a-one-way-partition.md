# A diverged leader kept a dispute behind a one-way partition

**Found by** the simulator, with seed 13500888 on five voters.

**Symptom.** Frames stopped for 2.25 s after the leader diverged, until an unrelated partition deposed it. The other four voters were healthy.

**Cause.** The leader could not send to two voters, but received their vote requests. So they did not count as silent, although they lacked the
disputed entries. The leader either [yielded](stops-beside-a-healthy-majority.md) to nobody, or chose one of them. The slow disk in that seed played no part.

**Fix.** A voter whose applied tick trails the leader's by 0.5 s counts like a silent one. That seed's gap is now 0.8 s.

**Test.** `IsOneWay/PartialPartitionTest.voter_that_only_a_follower_reaches_decides_a_dispute/1`.

**Cost.** The voters also lead in turn while the deciding one still replays its log.
