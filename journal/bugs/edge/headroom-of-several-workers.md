# Joins took the recovery headroom of an edge with several workers

**Found by** an independent model tester of the clients.

**Symptom.** Joins filled an edge of four workers to its capacity of 12, and it then refused a recovery for as long as it was observed.

**Cause.** `AdmissionPolicy` subtracted the headroom from the workers' total of 15, and then limited every priority to the 4 x 3 instances
that fit single workers.

**Fix.** The headroom is taken from the smaller of the two. The limit of the workers counts as a measured one, so overflow joins leave it too.

**Test.** `AdmissionPolicy.reserves_headroom_below_what_the_workers_can_place`. `LimitedServer.admits_only_what_fits_single_workers` had
required that joins fill the capacity, and now requires that they leave one instance.

**Cost.** Such an edge admits 4% fewer joins, and at least one fewer.
