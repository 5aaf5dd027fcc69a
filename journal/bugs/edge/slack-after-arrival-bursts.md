# An edge filled up with a herd whose play it had not measured

**Found by** a model that benchmarked the [overload changes](../../overload-priority.md).

**Symptom.** Of 900 joins an edge admitted 690, and missed 0.75% of the refreshes when they began to tap. Before, it admitted 428 and missed 0.008%.

**Cause.** A herd's cost peak had been shortened from 20 s to 1 s. The edge then filled up at the cost of players who had not yet done anything.

**Partial fix.** The CPU cost peak of a burst stops optional handovers for 20 s again, up to twice the present cost. Unlike before, it sheds nobody.

**Attempt.** Stopping joins too protected the residents in the simulator, but served 30 of 51 players on an edge with room for all, which
`LoadedSite.does_not_take_the_cost_of_a_join_herd_for_a_peak` forbids. The edge cannot tell the two herds apart before their players act.

**Joins.** A trace showed a second cause: the whole herd was admitted between two load samples, at the residents' cost, and saturated the worker (86 instances, where
64 fit). Holding later joins at the burst's peak alone left 72, or a peak load of 0.97. Unmeasured joins now get half of the spare supply, or all but the residents' load
if that is more, so an empty edge still fills at once. Half of the spare capacity instead sent a steady trickle of joins elsewhere at 85% load. Later joins respect the
burst's peak. One that has found no other site ignores a burst that more than doubled the instances, whose peak is mostly the cost of their start.

**Tests.** `LimitedServer.keeps_slack_from_*` and `.admits_joins_again_once_it_has_measured_the_play_of_a_herd`. Nothing was measured on real processes.

**Cost and limits.** A handover or join may wait up to 40 s longer, or go to another site. A herd can still fill an empty edge at the cost of idle players. A cost that rises beyond every peak of the last 20 s still overloads a full edge.

`LimitedServer.known_issue_keeps_slack_from_a_herd_of_joins_while_empty` shows the empty edge: a peak load of 1.16. The attempt above is the only one.
