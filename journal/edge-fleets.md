# Edges that come and go

## Handshakes delayed commits

When 236 edges reconnected at once, other players' acknowledgements took 500 ms, since each TLS handshake took 5 ms of the Raft
thread.

| Option | Result |
| --- | --- |
| Accept on the thread of the edges' sockets | Not built. Handshakes would delay the feed instead, and peers' connections would have to move back. |
| A listener thread that hands over open connections | Not built. Dialed connections would still compute on the Raft thread. |
| Run only OpenSSL's handshake steps on a pool | **Chosen.** Sockets, timers and handlers stay on their thread. |

The pool skips connections that have timed out in its queue, so a burst beyond its capacity does not starve the retries.

The measurement had 240 edges and three voters, on six cores that a compiler saturated, so it shows the direction only. The edges
lost their backhaul for 3 s.

| | 0.5.2, three rounds | With the pool, five rounds |
| --- | --- | --- |
| CPU time of a Raft thread until the edges were ready | 4.8 to 7.7 s | 0.3 to 1.7 s |
| The same per second | 150 to 250 ms | 40 to 60 ms |
| Longest acknowledgement of another player | 2.3 to 7.8 s | 0.5 to 1.1 s |
| Elections | 3 to 13 in every round | 6 in one round |

Both miss the target of 250 ms and no election. The Raft threads waited for a core during a quarter of that time or more, so this needs a
run on idle cores.

## Exited edges hid the live one

An edge was replaced 20 times under new ids. Each stayed in the clients' lists, and 5 of 8 riders never reached the live one.

| Option | Result |
| --- | --- |
| An edge removes itself after its drain | Not enough, since a killed one cannot. |
| Remove an edge from the directory when its lease expires | `status` and key rotation would forget an edge that is only down. |
| Withdraw it from the feed after 10 s without a renewal | **Chosen.** Its next registration advertises it again. |

The delay counts log entries, so an outage of the logic tier withdraws nothing, and it outlasts a restart. A client whose listed
edges all fail still falls back to its configured ones. Dead ids stay in the operators' directory until `site remove`.

## Replacing every edge in a rush hour

`benchmarks/edge_replacement.py` starts each successor under a new id and address, and then sends SIGTERM. One run of 3ef852c with 2,000 players on 32 idle cores replaced 15
edges three times. None of 8,062 handovers froze or was cancelled, no switch was ungated, and no promise was violated. The 45 replacements took 129 s and began 6 s into
a load of `--duration 130`, so about the last two had no players, and the script exited with 1. Its default of 180 s has not run at that size.

The first small run showed that late joins of the load generator knew only the edges of the start. They now get the servers that other players have learned.
