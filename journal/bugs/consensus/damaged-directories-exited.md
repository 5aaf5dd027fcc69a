# Two kinds of damaged directories exited with 2

**Found by** an independent model's test of that area, in four of 66 damaged directories.

| Directory | Cause | Fix |
| --- | --- | --- |
| Only `snapshot` remains. | It has no identity, so it passed for a foreign directory of format 1. | That format has no hashes. A log with one is replaced from the peers, and the snapshot stays as `damaged-snapshot`. |
| The holder of a recovery loses its `incarnation` file. | Only that file related the two cluster ids of its segments. A corrupt one was tolerated only once the identity file had the new id. | The founding entry names the former id, and the segments after it have the new one. |

**Tests.** `operations.test_a_voter_with_only_its_snapshot_copies_the_log` and `Recover.holder_starts_without_its_incarnation_file_*`.
