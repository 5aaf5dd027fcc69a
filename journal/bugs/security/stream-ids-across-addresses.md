# A stream's ids linked a client's addresses

**Found by** the model developers of an earlier release.

**Symptom.** After a change from Wi-Fi to a cellular network, a passive observer saw the same routing id and the next packet numbers.

**Cause.** Both were in the clear header.

| Option | Result |
| --- | --- |
| A new id after the path challenge | Rejected. A client does not know when a NAT changes its address, so its first datagrams from there would still carry the old id. |
| An id per packet number, which the edge computes in advance | Rejected. A tunnel of 6 s needs a table of about 1,000 ids per stream. |
| **Mask the id and the number, as QUIC's header protection does, but with a common key** | Chosen. The edge needs the key before it knows the stream. |

**Limit.** As with [tickets](../../unlinkable-datagrams.md), any player has the mask key. The edge's address, the worker index and the phase of 60 datagrams a second
narrow the candidates for any observer.

These ways to remove that limit were weighed later, and none was built:

| Option | Obstacle |
| --- | --- |
| A mask key per stream, which the edge finds by the source address, or else by trying every stream | A forged datagram costs one hash per stream of the worker, and a budget for that would let a flood block address changes. |
| An id per packet from the stream's secret, within a window beyond the last acknowledged one | The most promising. It needs a protocol version, a table update per datagram, and another way for the load generator's shared sockets to find a client. It repeats an id after an outage. |

Neither suffices alone: a client that changes its network during an outage also probes from both addresses with one ticket, which only a key agreement per request would hide.

**Tests.** `AddressLinkability`, and `LinkabilityKnownIssue` for the limit. The vector of `Datagram.bytes_match_vectors` was masked with Python's `hashlib`.

**Cost.** One SHA-256 block to send a datagram, two for a client to receive one, and three for an edge. Sealing 100 bytes takes 127 instead of 74 ns of CPU time, in one run on a loaded machine.
