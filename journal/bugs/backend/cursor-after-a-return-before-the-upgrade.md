# A cursor was unknown after a return to the world from before the upgrade

- **Found by** an independent model's test of that area.
- **Symptom.** After a cold copy or a backup of 0.5.2 was put back, a backend got `unknown_cursor` instead of `rolled_back`.
- **Cause.** Such a world has no branch, and each upgrade gives it another first one.
- **Fix.** A cursor starts with an empty branch whose id is the cluster in which the world began. It is added when a page is built: in the state, it would change the ids that nodes of 0.6.0 derive.
  A list that may have lost branches gets none, so the result is exact. A cursor that 0.6.0 issued gains it with its next page.
- **Test.** `WorldFromBeforeFormat8.relates_the_cursors_of_its_own_cluster_only`. It replaces an expected failure that compared the states' own cursors.
