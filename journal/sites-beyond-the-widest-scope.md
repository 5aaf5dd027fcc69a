# A recovery never looked beyond the 64 nearest sites

**Found by** the model developers of earlier releases.

**Symptom.** If the 64 nearest sites were silent, stale or full, a player waited without end beside a city with room.

**Cause.** The search ranked at most 64 sites, so it could not tell a region's failure from an outage of the radio or the logic tier.

**Fix.** After 400 ms the distant probes and the sweep cover the whole list. Once any site is current, a scope that offers nothing moves on by 64
sites every 130 ms plus a round trip, and returns to the nearest after the farthest. A join moves on only past sites that do not work.

A scope of all sites was rejected, since every player of the region would probe the whole city at once. The first version required a current site
for each step, and stopped halfway when that site's status expired.

**Open.** The sweep keeps its rate of 100 probes per second, so the only healthy site of 300 takes up to 4 s. A sweep within 1 s would cost each site
40,000 handshakes in the first second of every logic outage, and each client 650 kbit/s in every tunnel. These are estimates.

**Tests.** `SiteSearchTest.finds_*`. `SiteSearchKnownIssue` has the open case.

**Cost.** An outage of over 1 s costs each client one probe per site beyond the 64th. In a full city, a waiting recovery probes about three times as often.
