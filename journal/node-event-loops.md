# Event loops and connections of the node programs

## Problem

The logic and edge state machines do no I/O, so a host decides when they run. A sleep and wake-up costs about 40 µs on
the virtual machine used here ([udp-transport.md](udp-transport.md)), and the design study puts a whole frame at 16 to
29 µs. An edge that woke for each datagram would spend more on waking than on rendering. The same host must also carry
20 MB snapshots over TLS, and emulate backhaul, throttling and partitions for scenario runs.

## Decisions

The alternatives were rejected by reasoning; none was built or measured.

| Decision | Alternative | Why |
| --- | --- | --- |
| Edge workers run on a 4 ms timer with a random phase, and render in batches of 8 frames. | Wake on each datagram. | 250 wake-ups per second whatever the load. The price is up to 4 ms before a datagram or feed message is read. |
| Workers other than 0 block on their socket after 1 s without work. | Always poll. | Such a worker has no feed to read, and a new instance's first datagram wakes it. |
| A logic node wakes on each event. | Poll it too. | A commit takes two messages, and each would wait for a poll. |
| TLS runs on memory buffers over an Asio socket. | `asio::ssl::stream` | That stream writes one 16 KiB record per completion handler. An edge runs handlers only when it polls, so the rest of a message would wait 4 ms. Memory buffers also put the handshake under isolation. |
| Peer messages leave at once; feed messages leave at the end of the loop's turn. | Coalesce both. | An entry or commit index would wait while the node applies a tick and encodes its feeds. |
| Both peers dial, and messages use the newest open connection. | One connection per direction. | A restarted node's first request can be answered before the other side's backoff ends. |
| The logic node applies an edge's emulated delay and rate. | Apply them in the edge. | The edge's timer would round them up to 4 ms. The logic node rounds to 0.2 ms, so that connections share wake-ups. |
| The rate limit releases bytes, not messages. | Delay whole messages. | A throttled snapshot would otherwise look like a dead connection. |
| Isolation holds bytes back. | Drop messages, or close sockets. | A drop puts a gap into a connection, which TCP never does. A close tells the peer at once, which a partition does not. |
| Logs, the load log and attempt metrics go to one thread; the periodic ones in one batch per 500 ms. | Write them in place. | A full pipe or a slow disk would stall rendering. |

`emulation` is off by default because it lets one admin request cut a node off. `realtime_priority` is off because a
saturated `SCHED_FIFO` worker starves its core's other threads; its gain has not been measured.

## Measurements

Three voters and up to four edges on loopback, at the lowest priority on 20 cores with a load average of 40 to 70.
They are single observations, and the times are upper bounds.

| Subject | Result |
| --- | --- |
| System calls of an edge without sessions, per wake-up (`strace -c`, 398 wake-ups) | 4.2: one sleep, one `recvmmsg`, 1.4 `epoll_wait`, 0.7 `recvfrom`, 0.1 `sendto` |
| CPU of worker 0 without sessions | 23 and 29 ms per second on two edges |
| CPU of an idle second worker | 0.8 ms per second, in 10 wake-ups |
| Isolated leader: until peers close their connections | 1.9 to 2.3 s |
| End of a 5 s isolation: until the first and the last connection is open | 38 and 68 ms |
| Restart of a follower: until an edge has reconnected, and until the node is ready | 87 and 160 ms |
| SIGTERM to the leader: until it exits with a known successor | 17 ms |
| `twinrender keys generate` | 33 ms |

Half of the `recvfrom` calls return nothing, because Asio tries each read once before it waits.
