# `recover` ignored the logs that an earlier recovery had archived

**Found by** an independent model's test of the operator's tools. The chosen node lost its disk before the others had copied its log. A second `recover` then found three empty logs, and advised a new cluster.

**Cause.** A fenced node moves its files to `replaced-by-ID` at its start, and nothing read that directory. The simulator had stopped wiping the only holder of a recovered log, which hid this.

**Fix.** Until a node has copied the recovered log, `recover` offers its archive, and moves it back when it fences the node. An interrupted move continues at the next start or `recover`.
The archive never counts as intact, since the node may have served and then lost its newer files. Archiving only after the copy would need two logs in one directory.

**Test.** `operations.test_archived_logs_outlast_the_loss_of_two_chosen_nodes_in_turn`. The simulator's disk has no subdirectories, so it still spares that holder.

**Cost.** None. The second recovery needs `--accept-data-loss`, as it does whenever the first one's cluster may have committed.
