# Throwing renderers delayed a recovery on a healthy edge

**Found by** the simulator: seed 732088 with four voters.

**Symptom.** The renderers of three edges threw, and a player had no frame for 3.2 s beside a healthy fourth edge.

**Cause.** The backoff after failed renderers delayed every replacement, since a scene may throw on every edge. The client spent its delays of 0.4, 0.8 and 1.5 s on the three
edges, because the fourth had a longer penalty from an earlier feed lag.

**Fix.** Until four servers have failed, the backoff delays only those. A scene that throws everywhere thus reaches no more edges than before.

**Test.** `RendererException.on_three_edges_does_not_delay_a_recovery_on_the_fourth`. The seed's longest gap is now 167 ms.
