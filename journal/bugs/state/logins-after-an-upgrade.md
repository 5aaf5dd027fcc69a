# Replicas could diverge after an upgrade

Found in review, before any release. The table of logins counted entries and recorded every session, also while a node replayed the log of an
earlier release. Such a release's snapshot has no logins, and each node had taken its last one at another index. The nodes therefore had different
counts and orders, and would have discarded a revocation, which is hashed, in different entries. A restore among those entries likewise gave them
different branch ids, so they would have disagreed about every backend command.

Entries before version 8 now leave the backend's tables empty. `BackendStateTest.entries_of_an_earlier_release_leave_the_tables_empty` checks that.
