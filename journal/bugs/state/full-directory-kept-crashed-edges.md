# A full directory kept crashed edges for good

**Found by** reading the code of fleets.

**Symptom.** After 10,000 edges without a table had crashed within 10 minutes, as in a crash loop under new ids, no new edge was ever listed. The dead
ones were advertised to clients again.

**Cause.** At the limit, the registry dropped the expired leases, but not their sites. A site without a lease counts as advertised, and only a lease's age removes one.

**Fix.** At the limit, such an edge is forgotten with its site, as soon as it has been withdrawn.

**Test.** `logic.SiteWithdrawal.crashed_ephemeral_edges_make_room_in_a_full_directory` fails without the fix.
