# A slow link to a standby froze an edge's players

**Found by** an independent model tester of the core.

**Symptom.** The path from the leader to one follower gained 200 ms. The follower was only a standby, but the edges' nearest node. About 8 s
later every player froze for 200 ms, and taps then took 268 ms instead of 68, while the status showed no lag.

**Cause.** A follower's tick clock is late by its delay from the leader. `FeedTiming` took the clock of the connection with the least round
trip, however late it was. With that clock, the edge could not see that an active node was late either.

**Fix.** The edge takes the most advanced reading of the highest epoch. It credits the least path delay of these connections, and not
each one's own: half the round trip of a connection with a queue on its uplink would put the clock ahead of the leader's. A node that is 2 s
behind another does not count, since it may be cut off and drift.

**Tests.** `SlowLinkTest.nearest_standby_does_not_set_the_clock_back` and `edge_leaves_the_feed_and_the_clock_of_a_late_preferred_node`, which
were wrong by the whole delay before. `slow_uplink_does_not_advance_the_clock` guards the credit.

**Cost.** A node whose clock runs fast now moves the clock of every edge that is connected to it, by what it gains in 4 s. If all of an edge's
nodes are late, its clock still is.
