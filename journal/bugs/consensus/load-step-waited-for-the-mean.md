# Inputs waited 20 s after a step of the load

**Found by** the benchmark of the logic tier on several machines.

**Symptom.** When 100,000 players started at once on six voters, their inputs were deferred for about 20 s.

**Cause.** Beyond 165 Mbit/s from the leader, an entry may have only twice the mean size, so that a backlog's drain does not fill the link. That mean follows the load within 30 s.

**Fix.** Once entries have been full for 3 s while no commit, seal or feed node was late, the mean follows within 1 s. The fluid model then admits the load within 5 s. It was not run on machines.

**Cost.** A drain of over 3 s may exceed 165 Mbit/s until commits are late.

**Test.** `LoadController.sudden_load_beyond_the_egress_limit_is_admitted_within_5_s`.
