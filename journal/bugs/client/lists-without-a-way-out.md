# A client knew no site outside its district

**Found by** an independent model's tests of handovers and of the backend API.

**Symptom.**
- When the 25 sites around a player failed, it had no frame for the 30 s observed, 500 m from a healthy site.
- A rider who left a dense district stayed on its edge without end.
- 5 s after 12 of the only site's 13 servers had died, a third of the logins listed no live one.
- A join waited if the 64 nearest sites were full, however much room the city had.

**Cause.** A login listed 8 servers of each of the 8 nearest sites, and an edge its 20 nearest sites. The search could only probe those. The load generator and the
simulator gave every player the whole directory, so no test and no benchmark showed it.

**Fix.** See [the lists of sites](../../site-lists.md). Both lists add a sample of distant sites, an edge adds the sites behind each gap, and a search that runs out of
sites asks working edges for theirs. A join searches as far as a recovery. A login takes 64 servers from however few sites, and omits those whose lease has expired beside a live sibling.
Simulated players get `select_login_servers()`, as a login does.

**Tests.** `SiteListing.*`, `FailedDistrict*`, `FullDistrict.*`, `DenseDistrict.*` and `LoginDirectory.*expired*`.

**Cost.** A login lists about 30 sites instead of 8, and an edge about 45 instead of 20, which takes one more datagram after each handover. A feed node
compares each new registration with every edge's list. A player who finds a district full may play on a distant edge instead of waiting. The handshake has two more fields.

**Open.** Silence is no proof of a site's failure, since a radio outage looks the same. If nearly all sites that a client knows are silent, it finds the rest late or never:
`SiteSearchKnownIssue`.
