# A recovery never looked beyond the 64 nearest sites

**Found by** the model developers of earlier releases.

**Symptom.** If the 64 nearest sites were silent, stale or full, a player waited without end beside a city with room.

**Cause.** The search ranked at most 64 sites, so it could not tell a region's failure from an outage of the radio or the logic tier.

**Fix.** After 400 ms five probes per second sample the rest of the list. Once any site is current, a scope that offers nothing moves on by 64
sites every 130 ms plus a round trip, and returns to the nearest after the farthest. A join moves on only past sites that do not work.

A scope of all sites was rejected, since every player of the region would probe the whole city at once. The first version required a current site
for each step, and stopped halfway when that site's status expired.

It also spread the distant probes and the sweep over the whole list, in which an independent tester (a model) found two regressions. The sweep's 100 probes
per second filled an uplink of 256 kbit/s in every outage. Joins on long paths took up to 23 s, since a site's slow first reply counts only after a second probe, and the
distant probes had become sparse. Both cover 64 sites again, and a slow reply is now probed again at once.

**Open.** The only healthy site of 300 is found after up to 90 s. The first version's 5 s take 60 probes per second, or 140 kbit/s, and a client that
hears nothing cannot learn whether its uplink carries them.

**Tests.** `SiteSearchTest.finds_*`, `joins_beyond_*` and `an_outage_costs_*`. `SiteSearchKnownIssue` has the open case.

**Cost.** Five more probes per client and second in an outage. In a full city, a waiting recovery probes about three times as often.
