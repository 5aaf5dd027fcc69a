# Evacuations and drains

## Stalling servers

In a study's rush hour of 2,000 players, 8 of 75 servers paused for 170 ms of every 350. Their players missed refreshes for about 25 s, which was 0.87% of all, and 4,190
recoveries were cancelled. That run was not repeated. The edge waited for 5 s of failures or for nine periodic stalls, and the clients outwaited every pause below 230 ms.

[Hedges](hedged-recovery.md) alone move the players at the first pause of over 130 ms. In a simulated rush hour of 400 players with two such servers, 0.03% of the refreshes were missed, and the last
player left after 2.8 s. They do not move players through pauses of 100 ms, nor one without a token, and an empty server has no late frames that would keep arrivals away.

| Option | Why not, or result |
| --- | --- |
| Refuse arrivals while stalling | A single server, or a host that stalls all its edges, would admit nobody. The highest lateness diverts every arrival that has a choice. |
| Two long pauses within 1 s | By calculation, the test in which eight servers stall at random every 3 s would meet that about five times. |
| **Three pauses of 83 ms that take a third of the time** | Chosen. `ServerRating` supplies the hold time and its backoff. |

Shorter stalls are those of a CPU quota, which shedding ends. Pauses while the feed lags do not count, since the probes of a logic outage load all servers at once.

**Cost.** A host that is saturated for only a few seconds now loses its players, where [it kept them](slow-servers.md#when-to-evacuate) for up to 5 s.

## Drains

[No design](bugs/client/drain-after-failed-handovers.md) had met both the limit of three failing handovers in 30 s and the edge's exit, since a client did not know when that was. The edge now states the
remaining time, and the backoff ends whenever it has halved. With the default of 60 s, the first 30 s keep the limit. A switch without the gate just before the deadline was not built: an operator's
`drain` does not exit, and an exit costs only a hedged recovery.

A forced departure gave the four nearest neighbors precedence and ranked the others by a window of 30 s, which [failed in two cases](bugs/client/drain-beyond-the-nearest-sites.md). It now alternates: after an
unsuccessful retry, it asks the site that has waited longest. Doubling each refusal's delay instead would, by calculation, take about 190 attempts to reach the 64th site, against 124.

A client with a paused display now runs the gate on the frames that are due, without returning them. The first version compared nothing, since small frames are decoded only at their refresh.

## Slow commits

A replacement's timeout included twice its edge's feed delay, which does not show a slow path to the leader. The edge now states how long its lease renewals take to commit.
