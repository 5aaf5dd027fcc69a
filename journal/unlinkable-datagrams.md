# Datagrams without a session id

**Problem.** Every datagram carried its session id in clear, and every handshake its token. A backend may well use an account number
as the id, so a passive observer could follow a player across sites, networks and days. `Linkability` records a join, a handover and
a recovery, and looks for any 8 bytes that two sites both see. It failed at the first probe.

## Streams

Each end chooses a random id for the datagrams that it receives. Both existed already: the edge's random bytes and the client's
attempt id. The header falls from 14 to 10 bytes, and a worker finds an instance by one integer. A client does not choose the
uplink id, since it could then take another player's.

The load generator's players share sockets. Its clients put their index into the low half of each id, which saves a look-up per
datagram. Learning the ids from the uplink would have cost one more. The C API has no such setting.

## Handshakes

An edge must recover the token without state per client.

| Option | Result |
| --- | --- |
| Encrypt it to the cluster's X25519 key | Rejected. It hides everything, but one key agreement takes 43 µs (`openssl speed`), also for a forged request. |
| Mask it with a key that all clients hold | Not alone: any player could unmask it. |
| Tickets that are each used once | Not alone: a join probes several sites before any reply, and a client in a tunnel exhausts any supply. |
| **A ticket that each reply replaces, masked with a common key** | Chosen. An observer without credentials sees random bytes. A player can link only the requests that share a ticket. |

A reply masks its ticket with the session key, or another player could follow the chain from one ticket to the next.

Wrong guess: that a ticket needs no tag, since a changed one derives a key that its sender lacks. A review found that a player could XOR
a guess and its own token into another's ticket, and learn from the edge's reply whether the guess was right.

| `transport_benchmark`, median of 5 | Before | After |
| --- | --- | --- |
| Seal 100 / 1,100 bytes | 81 / 201 ns | 86 / 186 ns |
| Authenticate a handshake | 1.3 µs | 5.0 µs |
| Reject one with a forged ticket | The same | 1.6 µs |

## What remains

A client uses one socket, so its address links its sites for as long as it stays in one network. No protocol on top of UDP hides
that. A stream that continues from a new address [masks its ids](bugs/security/stream-ids-across-addresses.md).

The envelope has changed, so a client of an earlier release gets no reply, where it used to learn the edge's version.
