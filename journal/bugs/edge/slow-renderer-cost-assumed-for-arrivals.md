# One slow scene left an edge no capacity

**Found by** an independent model's test of that area.

**Symptom.** The only player's frames took 40 ms of one core. An edge with four cores had a capacity of 1.

**Cause.** The cost of a session was that of 60 frames per second, which is 2.4 cores. Such a renderer omits frames instead, and takes one core.

**Fix.** The frames that a renderer omits while it uses up to a core count as rendered, unless the edge withholds them.

**Test.** `SlowRenderers.renderer_that_fills_one_of_four_cores`.

**Limit.** Arrivals are still expected to cost the mean of the present sessions. With one such player on two cores, a second would fill both, so it is refused.
