# The lists of sites

**Problem.** A client knew the 8 sites of its login and the 20 nearest to its edge. It [never left](bugs/client/lists-without-a-way-out.md) a district of 25 that had failed, or whose
border edges listed only each other. The lists must stay small, since a directory can have 5,000 servers.

## Leaving a failed or full district

| Option | Verdict |
| --- | --- |
| The whole directory | 13 kB per player for 300 servers, and each change goes to every edge. See [the nearby directory](nearby-directory.md). |
| One site per sector and doubling of the distance | A distant city lies in one or two cells, whose representatives can fail with the district. |
| Samples by rank | Any registration changes every edge's list. |
| **The 12 sites with the lowest hash, one per doubling of the distance, and the outermost in 8 directions** | A function of the directory in which an addition only displaces, so a feed node needs only the edge's present list. Each edge and login hashes differently, which spreads the players. |

The first version took the farthest site of each sector instead of the outermost. It missed the one site 500 m outside a grid of 100, since the grid's corners were farther.

A sample does not suffice if the rest of the city is nearly full: a client then finds all of its 50 sites full beside others with room. A search that has run out of sites therefore asks 8 working edges
for about 20 servers each. The request is padded, so no reply exceeds it. While the replies name nothing new, the interval doubles, which spares a full edge the requests of its waiting joins.

Simulated, in an uneven city of 300 sites, the time until the last player has a frame:

| Fault | Samples | Samples and referrals |
| --- | --- | --- |
| 25 or 100 sites crash | 0.5 s | Not needed |
| 25 or 100 sites lose their feed | 0.9 and 1.0 s | Not needed |
| 100 sites crash, and their 190 players have 200 sites with room for one each | Over 2 s | 1.7 s |
| 100 sites are full, and 150 joins have 200 such sites | Over 2 s | 1.0 s |

Among 300 of Melbourne's base stations within 20 km, the longest simulated gap was 0.9 s for 100 isolated sites, 1.4 s for 25 paused ones, and 1.8 s for 100 killed ones
whose 170 players had 200 sites with room for one each.

On real processes, 140 of Melbourne's base stations ran on four cores, without stolen time. After 25 were killed and then 100 paused, the longest gap of 12 logged-in players was 150 ms.
300 edges saturated those cores, with gaps of 2.5 s before any fault and of up to 7 s after one, so that size has only been simulated.

Those players spread over their sparse lists, some to the city's border. A player whose site is not among its 16 nearest therefore considers 64 for a handover, and asks them in turn.

## Leaving a dense district

The neighbors of an edge's Voronoi cell do not suffice: in a cluster that is tighter than the margin of a handover, none of them is ever worth one. An edge instead follows 64 rays, and lists the first site
on each that becomes 50 m closer, which is where a handover starts to be overdue. Most of those are among the 21 nearest anyway.

120 riders among 300 of Melbourne's base stations made 146 simulated handovers, and 147 with the whole directory. None was overdue.

## Cost

A login lists 26 to 30 of those 300 sites. An edge's list has under 72 sites in cities of 300 and 3,000.
