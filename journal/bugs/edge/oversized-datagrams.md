# Oversized datagrams marked an edge as slow

**Found by** an independent model that reviewed the code.

**Symptom.** Two datagrams of 2,000 bytes per second, without credentials, raised `slow_receive_drops`, and joins and handovers avoided the edge.

**Cause.** `UdpSocket` added truncated datagrams to the kernel's count of receive buffer overflows, which the health monitor reads.

**Fix.** They have a counter of their own, which `edge_socket_drops_total` includes and admission does not. It has no cost.

**Test.** `UdpSocket.oversized_and_overflowing_datagrams_are_counted_separately`.
