# A backup download kept a stopped node running

**Found by** a model that tested the operator's tools.

**Symptom.** During a download at 2 Mbit/s, the leader ran for 51 s after its second SIGTERM, and held its ports and data directory.

**Cause.** The HTTP server's destructor joined threads that waited up to 30 s for each write.

**Fix.** Every wait also watches a socket that the destructor closes.

**Test.** `AdminApiTest.a_download_does_not_delay_the_servers_end`.

**Cost.** The download fails, and `backup` must be repeated.
