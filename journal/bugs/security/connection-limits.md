# Idle connections stopped a logic node

**Found by** an independent model that tested the use of the kernel and of libraries.

**Symptom.** With 4,096 descriptors, 3,000 idle TCP connections per second made a node exit with "Too many open files".

**Cause.** The listener accepted without a limit, and a log segment that cannot be opened is a disk failure.

**Fix.** The node reserves 512 descriptors. Connections in their handshake get a quarter of the rest, at most 4,096, and
the oldest one closes first; refusing the newest would let idle connections exclude every node. Edges get the remainder,
so an edge's certificate cannot exhaust them either. The other listening sockets, of the admin server and the dashboard,
were already limited to 256 connections.

**Test.** `test_idle_connections_leave_descriptors_for_files_and_edges` and `EdgeConnectionLimitTest`.

**Cost and limits.** A handshake fails if that many newer connections arrive during it. A limit of 1,024 descriptors
serves 384 edges per node.
