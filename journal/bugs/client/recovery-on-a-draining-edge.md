# No recovery while the only surviving edge drained

**Found by** an independent model tester, by reading, and then reproduced in the simulator.

**Symptom.** A player had no frames for as long as the only other edge drained, although that edge had room and kept its own players.

**Cause.** A draining edge refused every request.

**Fix.** A recovery that has found no other site for 400 ms marks its request, and a draining edge admits that. The drain moves the player on
once another edge has room. Joins are still refused.

**Test.** `Recovery.uses_a_draining_edge_only_for_lack_of_another`. `RefusedClient.keeps_its_session_beyond_the_session_timeout` had used a drain
for its refusals, and now uses a full edge.

**Cost.** A drained edge can get players again, and a stop then waits for up to `drain_timeout_s`.
