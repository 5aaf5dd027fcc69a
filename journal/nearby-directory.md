# The directory that an edge gets

**Problem.** Each subscription carried the whole directory, and each change went to every edge, which copied its list for it. With 5,214 servers, a study of 25d9a97 measured 89 MB instead of 13 for one
learner's 221 subscriptions, or 2 GB per restart of the tier (not repeated). An edge uses the directory only to list its 20 nearest sites to clients.

| Option | Verdict |
| --- | --- |
| Changes since a version that the edge names | A node would keep a history, and a starting edge still needs everything. Each change still reaches every edge. |
| **The servers up to the 21st nearest site** | A function of the state, so two feed nodes agree. The edge states its position when it subscribes. |

Among 5,000 servers at 2,000 sites, a subscription's directory now takes under 5 kB (`SiteNeighborhoodTest`), and a distant change sends nothing. A second test compares the clients' pages with
those from the whole directory through 1,500 random ticks. A node scans the directory once per subscription and per nearby removal. An addition cannot raise the radius, so it needs only the edge's present servers.

**Not changed.** A client gets all servers of those 20 sites, which is 26 datagrams at the target's event. Sending a session only its 16 highest ranked servers per site would
take 4 datagrams there, but in a site whose servers are 90% full, 18% of the sessions would then find none with room.
