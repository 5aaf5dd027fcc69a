# A leader's death in a long entry was noticed an entry later

**Found by** a tester of [the fix for long entries](long-entry-caused-an-election.md), on real processes.

**Symptom.** With the leader killed 0.3 s into an entry of 1.3 s, frames stopped for 2.2 s and acknowledgements for 2.9 s. 0.6.0 had 1.2 and 1.7 s.

**Cause.** A follower granted the leader twice its own apply time, without a limit.

**Fix.** The grant ends 1 s after the entry's start, or with the entry if that is later. The case now has 1.2 and 1.6 s. Reset connections were not used as a sign, since a loss of power sends none.

**Cost.** An entry of over 1 s causes an election if the leader needs 125 ms longer for it than a quorum, as in 0.6.0.

**Test.** `ExpensiveInputs.leader_that_dies_in_a_long_entry_*`.
