# Timelines, and a dashboard without per-edge queries

## Problem

Three faults had one cause: what clients reported stayed in the edge that received it. Their figures are carried over from the study of 25d9a97.

- Support could not explain a complaint. A freeze outside a handover belonged to no session, and the dashboard listed 16 of 28 recoveries.
- The dashboard never counted what an edge received between its last query and its death. A freeze's report was also a single datagram, sent just after a loss.
- At 5,000 edges, the dashboard took 3.5 cores and 3,235 threads, and `status` 16 s if 1,000 did not answer.

## Where events live

| Option | Why not |
| --- | --- |
| In each edge, queried by the lookup | The interesting edge is the dead one, and a lookup would ask 5,000. |
| In the dashboard | No dashboard ran at the time of most complaints. |
| In the log | 10,500 events per second in every voter's log and snapshot, for data that may be lost. |
| A new service | One more process to deploy, with its own connections from every edge. |
| **In the logic nodes' memory** | Every edge already has authenticated connections to three. A restart loses a node's share. |

The upload is a frame type of its own, handled on the thread of the edges' sockets, so the Raft thread never sees it. Two copies
survive one node's restart. Sharding by session would let a lookup ask one node, but every edge would need a connection to every node.

A lookup scans 12 bytes of keys per event in immutable segments, without a lock. An index was not tried, since a person waits for the answer.

### Restarts

A rolling upgrade restarts every node, and so lost the last hour just when support needed it.

| Option | Result |
| --- | --- |
| A starting node copies its peers' events | Not built. Every node would hold everything, and a restart of all would still lose it. |
| Save on SIGTERM | Not built. It would delay the exit by up to 2 GiB of writes, and miss crashes. |
| **Append to files each second, and load them in the background** | Chosen. Nothing is synced and no error stops the node, so the log's latency and safety do not depend on it. |

The files share the log's disk, whose exhaustion stops a node. They therefore shrink to a quarter of the free space. The dashboard's tail
omits loaded events, which it may have counted already.

## Delivery

Only the client outlives an edge, so it numbers its reports and repeats them until a logic node has them. The edge keeps no queue of its own.
The numbers also remove duplicates, and turn every loss, whatever its cause, into a visible gap.

The first version sent all unconfirmed reports with each new one, and confirmed them in every frame for 2 s. On a simulated link at 30% of the stream's
rate, a message then had up to 10 reports, 25 times per second. `SharedBandwidth.loss_recovery_does_not_prolong_congestion`
failed by one missed refresh. The guess that cues caused it was wrong: it failed without them, and passed with a confirmation of 0, 100 or 250 ms. Now each report is sent
once unless it is lost, and four statuses confirm it.

The first run with 28 players on a busy machine showed a dead edge's freeze as `edge_late`, since the replacement's first frames were late. A source
that was silent and has been replaced now takes precedence.

## The dashboard and `status`

Heartbeats travel with the events, so the dashboard makes three requests per logic node and none per healthy edge. `status` still asks every edge,
since it is also the test of their admin addresses. More threads would not have helped, because a blocking query holds one for each silent edge. One
thread now has all requests in flight, of which at most 128 are younger than 50 ms.
