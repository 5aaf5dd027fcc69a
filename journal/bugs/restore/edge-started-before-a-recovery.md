# An edge that started during an outage never joined the recovered cluster

**Found by** the simulator: seed 300631 on three voters, where the edge's sessions were still renewed after 136 s.

An edge whose configuration named a `cluster_id` adopted it only when a node of that cluster answered. Until then its requests named no cluster, so no
node could tell it of a successor. After a power loss that restarts the edges and needs `recover`, every edge therefore stayed out until its next restart.

**Fix.** The configured id is the edge's cluster from its start, which also removes a branch from `ClusterChoice`.
`ColdCopy.is_joined_by_an_edge_that_started_with_the_former_id_while_the_logic_tier_was_down` fails without it.
