# A replayed STUN request stopped a page's picture

**Found by** an independent model's test of the clients.

**Symptom.** An observer sent a page's binding request to another edge, completed DTLS, and flooded it. The page got 1 to 4 frames per second.

**Cause.** A username fragment was valid at any edge and any time, and all connections of a session drew from one allowance.

**Fix.**

- The fragment names the address that the page sends to. An edge accepts its advertised address, or the local one that the request has reached.
- A fragment opens one connection per edge, and during the DTLS handshake a request that the connection has seen adds no address. Only the page can sign a new one.
- Pages of 0.6.0 name no address, so their fragments still open one connection at each other edge. Each connection is therefore sure of a quarter of
  its session's chunks: the others must leave its unused share in the session's bucket. At a limit, a connection that the edge has never answered yields first.

| Rejected | Why |
| --- | --- |
| Binding the fragment to the page's certificate | The observer would still get a reply and take a slot, and pages of 0.6.0 would gain nothing. |
| An allowance per connection until the edge has answered it | An observer who is a player can have its own datagrams answered. |
| Only the first address during the handshake, as in the first version | An independent model's test showed that a page never joined if the preferred of its two networks had no downlink. It now joins in 180 ms. |
| One DTLS state per address | An observer near the edge would complete its handshake first. |
| Shares that put the session into debt | A flood then passed 1,500 chunks where the limit is 1,499. |

**Tests.** `GatewayTest.does_not_answer_a_request_for_another_edge`, `opens_one_connection_per_username_fragment`, `admits_no_second_address_to_a_handshake`,
`completes_a_handshake_on_the_second_network_of_a_page` and `keeps_*`, and `GatewayThread.answers_requests_for_*`.

**Cost.** A fragment has 36 more characters. An edge keeps up to 131,072 hashes. A page cannot reach an edge through a translated address that it does not advertise.

**Limits.** With four new fragments per second, an observer can keep a page of 0.6.0 from opening another channel to an edge. One who forges the page's address during
the DTLS handshake, or overtakes one of its requests meanwhile, can fail that set-up. A replay to the edge of an open channel gets a STUN reply, and nothing else.
