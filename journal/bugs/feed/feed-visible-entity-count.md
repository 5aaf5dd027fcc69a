# Crowded cells followed the feed node's visible entity count

**Found by** an independent model that tested the world and the feed.

**Symptom.** Edges restarted with `visible_entity_count_max` 256 beside logic nodes with 64. Among 5,000 entities, 1,016 of 2,299 frames
lacked some of the nearest ones, every handover was cancelled, and no node reported anything.

**Cause.** `UpdateBuilder` chose the tiles of a crowded cell by the logic node's profile.

**Fix.** `FeedRequest` carries the edge's count, and the builder uses it for that edge. Refusing a different count, as for `view_range_cm`,
would have made a change of the renderer need a restart of the logic tier. The node's own count still decides which cells are crowded,
which affects only the feed's size.

**Cost.** The feed protocol has version 5, and a request one more byte.

**Test.** `CrowdView.is_exact_if_the_edge_has_another_visible_entity_count_max_than_its_feed_node`.
