# A node that awaits `member add` reports only `lagging`

**Found by** an independent tester (a model).

**Symptom.** A new node advised checking its connection, disk and CPU time, although it only needed `member add`. So did the nodes that a cold copy's
membership lacked.

**Cause.** `describe_missing_membership` required an empty membership, but the node has copied one that does not list it. The leader sends it no further
entries, so it lags.

**Fix.** `no_membership` also covers a membership that lacks the node, and names `member add`. So does `lagging` on such a node.

**Test.** `test_remedy_for_a_node_that_awaits_member_add`.
