# Commands kept going through a node with a slow path to the leader

**Found by** an independent model tester of the core.

**Symptom.** One direction of a follower's link, towards the leader, gained 420 to 520 ms. Edges that preferred this node completed no join
or recovery for as long as that lasted, beside two healthy standbys. At 300 ms, taps took 368 ms.

**Cause.** The node still delivered ticks and pongs in time, which was all that `FeedNodeSelector` measured, so it got every command.

**Fix.** `CommandRouter` uses the site's lease renewals as probes, since the feed echoes their `request_tick`. A renewal goes through the
active node, and its repetitions, 100 ms apart, through the other nodes in turn. If a repetition commits first in two consecutive rounds,
all commands take its node. They return after four rounds that the active node wins. The subscription stays.

A race needs no threshold for the commit time, so a slow leader or a long backhaul, which all paths share, changes nothing. A delay that the
node reports in its pongs was not built: it needs a new protocol version, and misses a slow path from the edge to the node.

**Tests.** `SlowLinkTest.commands_bypass_*`, whose taps took the whole delay before, and `SlowNodeTest.commands_*`.

**Cost.** A detour starts up to 1.3 s after the delay, and a path that is slower by less than 100 ms is kept. The inputs in flight at the
change arrive out of order and are repeated.
