# A handle that waited for a restore into a new cluster was told `session_replaced`

- **Found by** an independent model's test of the operator's procedures. It was a regression of the [order of handles](../client/waiting-handle-ended-its-successor.md).
- **Symptom.** An application restarted while all disks were lost. After the bootstrap and the restore, its handle ended without a frame, in favor of its own dead predecessor.
- **Cause.** Every cluster's first clock epoch has the number 1. The client therefore compared both connects on one clock, although that had stopped in between.
- **Fix.** A holder from the backup of another cluster counts as one of another epoch. A random first number would only have lowered the rate to 1 in 16.
- **Test.** `IncarnationOrder.a_holder_from_the_backup_of_another_cluster_is_no_successor`.
