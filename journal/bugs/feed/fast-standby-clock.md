# A standby's fast clock froze the players

**Found by** an independent tester (a model).

**Symptom.** The clock of a node that fed no edge slewed forward by 1 s within 12 s. Every player froze for about 250 ms, or for 2 s if the node
was cut off during the slew.

**Cause.** A node keeps its most advanced estimate of the last 2 to 4 s, also across a silence, so a fast clock puts it ahead of the leader. An edge
follows its most advanced node.

**Fix.** While it hears the leader, a standby reports the leader's last reading plus the time since. The edge filters the delays on its own clock.

Rejected, by reasoning: bounding a reading by the committed ticks sets the clock back when commits are slow. Treating the subscribed node
alike lets a delay of 250 ms set back an edge that has no other node.

**Test.** `SlowNodeTest.standby_with_a_fast_clock_does_not_advance_the_clock`.

**Remainder.** A subscribed node whose clock is much faster than the leader's (`SlowNodeTest.known_issue_subscribed_node_*`), or such a standby in
the first 2 s in which it reaches the edge but not the leader.
A leader whose clock slews backward has the same effect (`Clocks.known_issue_a_leader_that_slews_*`).
