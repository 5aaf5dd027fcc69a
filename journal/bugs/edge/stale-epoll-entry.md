# A closed browser path crashed an edge that starts engines

**Found by** an independent model's test of the clients, and another's review of the dependencies.

**Symptom.** One player whose channel changed its port ended the edge with `SIGSEGV` within seconds, while engines started.

**Cause.** The gateway relied on `close()` to remove a path's socket from epoll. That holds only for the last reference, and each
start of a process copies the descriptor table. A datagram to the closed path then returned the freed `LoopbackPath`.

**Fix.** The path's constructor and destructor add and remove the socket, and the poller outlives all paths.

**Elsewhere.** The load generator's relay closes no socket before its epoll instance. Asio also relies on `close()`, but keeps its descriptor
states until the reactor ends and polls edge-triggered, so a stale event is only a spurious wake-up.

**Test.** `GatewayThread.stops_polling_a_closed_path_of_which_another_descriptor_table_has_a_copy`.

**Cost.** One system call per closed path.
