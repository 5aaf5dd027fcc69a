# Several servers per site

## Problem

In a city of 40,000 players, the twelve largest hosts carried 1.4 Gbit/s at the median, 8,469 of 14,646 handovers were
sheddings, and a million requests were refused: one site had outgrown one machine. Listing more servers at one position
did not work. They filled the client's cache of 16 sites and its probe scope, and a site update held about 25 of them.

## Choice

A site is the set of servers with one position. No message or stored format names it.

| Option for sharing arrivals | Why not |
| --- | --- |
| A balancer per site | Edges do not talk to each other, and it would be one more thing to fail |
| Probe every server | 100 probes per handover at a large site |
| The emptier of two | A crowd that joins at one instant sees the same counts and takes the same server |
| Random, weighted by spare capacity | The first design. A placement of simulated players could not predict a player's server. |
| **Weighted rendezvous hashing over the 4 best-ranked servers** | |

Only the last was run. A search extrapolates its sample's spare capacity to the whole site, since the players of a failed
server would otherwise spill to other sites while unsampled siblings have room. Site updates are pages by server id.

| Simulated, `tests/sites` | Result |
| --- | --- |
| 120 players join, and then ride to, servers with capacities of 1 to 3 | Shares within three standard deviations, no refusal |
| 100 players cross a site of 100 servers with 3 sessions each | At most 8 handshakes per handover, none overdue |
| That site dies | Recovery p99 within 400 ms |

## Slow servers

Beside a healthy one, a slow server counts as 800 m farther away, which is 5 ms of round trip; see
[the graded rule](slow-servers.md#graded-lateness). A sibling whose probe takes a tick longer than another's comes last. Between
sites, a probe's delay does not count, because a path that is always longer must not make every handover to it overdue.

An arrival used to reset the server's penalty. It no longer does, so a server that is slow only under load is avoided for
10 s, and for over 25 s at the fourth time.

In the first city run, one CPU-limited server's players missed 4,252 of 23,716 refreshes. Many had come from nine
partitioned sites, which stayed their nearest. Probing each took 550 ms, and the first was proposed again after 2 s. A player
who must leave now passes a silent site after 150 ms and a round trip.
