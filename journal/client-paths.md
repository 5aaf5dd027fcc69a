# The client's local port and the edges' addresses

## Problem

Two cases on real processes stopped a client for good while the cluster was healthy.

| Trigger | Before | Cause |
| --- | --- | --- |
| `shutdown()` of the client's socket, as a mobile system does to a background application | No frame in the 9.8 s observed. The network thread used 0.95 cores, and every call returned OK. | The socket was never replaced, and `ppoll` returned at once. |
| An IPv6-only client behind NAT64 | It joined, but neither handed over nor recovered in the 14.9 s observed. | The first directory update replaced the application's translated addresses with the advertised IPv4 ones. |

The first belongs to a larger kind, in which a NAT, a firewall or a load-balanced link drops one flow without any error.
So does the second: port forwarding, split DNS, and an edge that advertises a private address.

## Replacing the flow

| Option | Result |
| --- | --- |
| The host reopens its socket after an error | Not built. A dropped flow has no error, and every host would need its own rule. |
| Probe from a second port, and migrate only if that one alone gets replies | Not built. It doubles the probes of every radio outage, and each datagram needs its flow. |
| **The core raises a flow id after 750 ms plus a round trip without a datagram, and the host keeps receiving on the last four sockets** | Chosen. A needless change costs one path challenge, and none of the simulated tests of tunnels, suspensions and slow radios changed its verdict when the simulated device began to follow the flow id. |

The old sockets stay open because a reply that takes longer than the timeout is the only evidence for `round_trip_too_long`,
and because the edge streams to the old port until its challenge returns.

Replies alone do not show that the flow works: the path to the only edge with capacity may drop it. Changing the flow as quickly
in that case would invalidate the address cookies of every refused player, so that timeout is 5 s without a stream.

After the change, frames resume 0.77 s after the `shutdown()`, and the client uses 0.03 cores.

## Selecting a site's address

| Option | Result |
| --- | --- |
| The application's address always wins | Not built. An edge that moves to another address under its id would be lost. |
| The application's addresses win if the first edge was reached at another one than it advertises | Not built. It fails if only some sites are translated. |
| **Send each handshake to all of a site's addresses until one replies** | Chosen. A site whose addresses agree costs nothing. |

The addresses are the advertised one, its NAT64 form and the application's, in this order of preference. The prefix is inferred
from any site whose two addresses are related as in RFC 6052, so sites that the application did not list work too. A reply names
its route by its tag, which the edge echoes, so the protocol is unchanged and the host need not report source addresses.

An outdated address may belong to another edge by now. Its admission names that edge, and the address is then discarded.

After the change, the NAT64 client hands over, and recovers in 0.22 s. A stream keeps the address of its admission, so a device that
moves between NAT64 and IPv4 continues by a recovery.

**Tests.** `tests/radios/path_test.cpp`, `tests/client/address_selector_test.cpp` and
`CApiClusterTest.a_socket_that_has_been_shut_down_is_replaced`. Seven of them fail with the two mechanisms disabled.
