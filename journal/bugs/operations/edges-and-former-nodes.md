# Edges reported lost nodes as foreign, and sent telemetry to removed ones

**Found by** an independent model's test of the operator's tools.

**Symptoms.** After an ordinary `recover`, a running edge had the condition `foreign_feed_nodes` for good, about a node that no longer ran. If members
had moved, it named healthy ones. Two removed nodes that still ran took all heartbeats and timeline events of an edge, which `status` then called unreachable.

**Causes.** `ClusterChoice` kept a connection's last answer after it had closed. Uploads went to the first two open connections, except to the node ids of foreign answers.

**Fix.** An answer ends with its connection. Uploads skip foreign connections, and nodes outside the membership that the feed has named.

**Tests.** `operations.test_an_edge_reports_no_node_that_was_lost_before_a_recovery`, `operations.test_removed_nodes_that_still_run_get_no_timeline_events`.
