# A dispute, delayed messages or a forged tick stopped a healthy majority

**Found by** a model that ran the simulator and the fuzzer, and read the code.

**Symptom.** A dispute stayed undecided while a partial partition kept the third voter from the leader. After a restart of
all voters, delayed messages of the earlier leader gave the new one a clock that lagged by seconds in the same epoch, so
edges showed nothing for as long. A tick near 2^48 in the log overflowed a time.

**Cause.** Only the leader distributes entries and counts hashes. Any two messages 50 ms apart counted as proof of a running
peer. Ticks in the log had no bound.

**Fix.** In an undecided dispute with a silent voter, the leader transfers to the next voter that it hears, after 400 ms at
first and at most every 5 s later. A peer's clock counts as first-hand only if its process has answered a request of this
one. A replica refuses a tick above `tick_max` as malformed.

**Tests.** `OneWorldTest.voter_that_only_a_follower_reaches_decides_a_dispute`,
`LogicNodeTest.delayed_messages_of_a_crashed_leader_do_not_set_the_next_leaders_clock` and
`Replica.refuses_a_tick_whose_time_would_overflow`.

**Cost.** A dispute beside a dead voter adds a barrier to the log every 5 s.
