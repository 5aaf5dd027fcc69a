# `restore` took a world of records for empty

**Found by** an independent model's test of the operator's tools, and by a model's review.

**Symptom.** A world with 1,000 accounts' records and unread events, but no session or entity, was replaced by another cluster's backup
without `--allow-other-cluster`. Only the saved replaced world still had them.

**Cause.** `find_cluster_mismatch` predates the backend's state, and counted only sessions and entities.

**Fix.** It also counts timers, records, events and backend commands, and names what it found. A timer needs no entity, so the status
has a `timer_count` now. Revocations survive a restore, and do not count.

**Test.** `daemon.ClusterMismatch.any_part_of_a_world_protects_it_from_the_backup_of_another_cluster`.

**Cost.** A new cluster whose rules have emitted an event before its restore needs the flag, as one with entities did.
