# An edge found no feed although logic nodes were running

**Found by** independent models, which tested restarts and changed addresses.

**Symptom.** An edge that started while its `feed_node_ids` were dead never became ready. A running edge did not follow one of those nodes to a new address.

**Cause.** The spare connections chose among the members that a feed had named, so none before the first feed, and skipped every configured id.

**Fix.** After 1 s without a membership, the configuration's logic nodes stand for it. A member with a configured id is skipped only if it has the
configured address, or its connection advances.

**Tests.** `SpareFeedNodesTest`, and `test_an_edge_that_starts_beside_dead_feed_nodes_uses_another_logic_node`.

**Cost.** An edge that starts before its logic nodes dials two more of them.
