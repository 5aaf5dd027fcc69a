# An edge filled up with a herd whose play it had not measured

**Found by** a model that benchmarked the [overload changes](overload-priority.md).

**Symptom.** Of 900 joins an edge admitted 690, and missed 0.75% of the refreshes when they began to tap. Before, it admitted 428 and missed 0.008%.

**Cause.** A herd's cost peak had been shortened from 20 s to 1 s. The edge then filled up at the cost of players who had not yet done anything.

**Partial fix.** The CPU cost peak of a burst stops optional handovers for 20 s again, up to twice the present cost. Unlike before, it sheds nobody.

**Attempt.** Stopping joins too protected the residents in the simulator, but served 30 of 51 players on an edge with room for all, which
`LoadedSite.does_not_take_the_cost_of_a_join_herd_for_a_peak` forbids. The edge cannot tell the two herds apart before their players act.

**Tests.** `LimitedServer.keeps_slack_from_handovers_after_a_herd_until_it_has_measured_their_play`, and an expected failure for joins. Nothing was measured on real processes.

**Cost and limits.** A handover may wait up to 20 s longer. A cost that rises beyond every peak of the last 20 s still overloads a full edge.
