# Running edges refused a restored cluster, or never found it

**Found by** independent models' tests of that area.

| Procedure | Cause | Fix |
| --- | --- | --- |
| A cold copy from before a recovery is recovered. | The edge's cluster was no ancestor of the new one. | `recover` writes the configured `cluster_id` into the founding entry, and it becomes an ancestor. |
| A new cluster restores a backup from before a recovery or another bootstrap. | The same, but no configuration names the lost cluster. | Pongs list the ancestors. An edge without a tick for 2 s follows a cluster that shares one with its own. |
| `recover` continues the log of a removed voter. | An edge dialed only members. | After 1 s without progress, its search includes the configured nodes. |

An edge never follows an ancestor, a cluster that it has left, or one without a common ancestor. Drills are out of reach, by their addresses, name and keys.

The second rule alone would have been unsafe. An edge that starts after the first procedure has never seen the abandoned cluster, and would take its unfenced voters for a later continuation.
The first rule orders the two. Ordering by age was rejected, since ticks jump and an abandoned cluster may have run for only seconds.

**What remains.** An edge that starts during the outage knows only its configured id. It cannot relate a backup from before that cluster.

**Tests.** `ClusterChoice.follows_another_continuation_*`, `SpareFeedNodesTest.include_a_configured_former_member_*`, and four tests of edges in `tests/operations/recover_test.py`.
