# The renderer quota deferred the recoveries of a crashed edge's players

**Found by** an independent model's test of clients.

**Symptom.** After three outages of an edge's network, its crash left 5 of 12 players without frames for 5 to 6 s, beside 17 ready renderers.

**Cause.** Each outage had charged every player [a recovery](one-player-uses-up-renderers.md) at the neighbor. Beyond the quota, all of them together had to leave three quarters of the pool.

**Fix.** That bound is now per player. A recovery is served like any other until its player has used up a quarter of the pool since three quarters of it were last ready.
One player thus still leaves the reserve. Failures count as before.

**Tests.** `RendererPoolTest.a_crowd_recovers_at_once_*` and `a_player_who_forces_recoveries_leaves_the_reserve`.

**Cost.** One player who forces recoveries can hold the pool at half instead of three quarters, so joins wait for its loads.
