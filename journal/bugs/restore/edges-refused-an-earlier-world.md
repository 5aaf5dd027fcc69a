# Running edges refused a restored cluster, or never found it

**Found by** independent models' tests of that area.

| Procedure | Cause | Fix |
| --- | --- | --- |
| A cold copy from before a recovery is recovered. | The edge's cluster was no ancestor of the new one. | `recover` writes the configured `cluster_id` into the founding entry, and it becomes an ancestor. |
| A new cluster restores a backup from before a recovery or another bootstrap. | The same, but no configuration names the lost cluster. | Pongs list the ancestors. An edge follows a cluster that shares one with its own, if its node has bootstrapped since the edge's last tick. |
| `recover` continues the log of a removed voter. | An edge dialed only members. | After 1 s without progress, its search includes the configured nodes. |

An edge never follows an ancestor, a cluster that it has left, or one without a common ancestor. Drills are out of reach, by their addresses, name and keys.

**A wrong first version.** It followed any cluster with a common ancestor after 2 s without a tick. A tester recovered two survivors separately, and let the abandoned one boot again:
a pause of the live cluster moved the edge there for good. Siblings have no order in their logs, and their tick counts say nothing about when they were created.
The age of a process that has bootstrapped does, so it replaced the timeout. At first the option `--bootstrap` counted as that,
and the same tester let such a node join the abandoned cluster. Now its gate must have found no entry after the first.

**What remains.** An edge that starts during the outage knows only its configured id. Like one that was paused, it cannot relate a backup from before that cluster.

**Tests.** `ClusterChoice.follows_another_continuation_*`, `SpareFeedNodesTest.include_a_configured_former_member_*`, and five tests of edges in `tests/operations/recover_test.py`.
