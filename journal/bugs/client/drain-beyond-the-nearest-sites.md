# A drain never looked beyond 15 neighbors

**Found by** an independent tester (a model).

**Symptom.** With the 15 nearest neighbors draining or full, no player left a draining edge, although the 16th was empty. At the edge's
exit, everyone froze for 166 to 183 ms and switched without the gate.

**Cause.** Handovers chose among the 16 cached sites, while the manual names 64. Also, a refusal expires after 1 to 3 s, so the nearest
sites were asked again before the others had their turn.

**Fix.** A forced departure scans the 64 nearest sites, and ranks those last that were unavailable within 30 s. At first that
included the nearest neighbor, and a reviewing tester (a model) showed a drain of 35 s instead of 4: after one refusal, players tried three faulty distant sites. The four nearest
neighbors therefore keep their rank (`a_forced_departure_asks_the_nearest_site_again_once_its_refusal_has_expired`).

**Cost.** One scan of the site list per proposal while a player must leave, and up to 256 server records per client instead of 64. A player
can take a farther site although a nearer one that had refused has room again, and then hands over once more.

**Test.** `SiteSelectorTest.a_forced_departure_reaches_the_64th_site_although_earlier_refusals_expire` failed without the fix.

**Open**, both found by a further tester (a model), and shown by `SiteSelectorTest.known_issue_*`. The drain of 35 s remains if the healthy neighbor is the fifth:
for 6 of 6 players, against 1 of 6 in 0.5.1. And with a round trip of 100 ms and 61 full neighbors, the nearest four take half of the attempts, so a player reaches only about the 50th site.
