# Expired tokens took the gateway's capacity and handshakes

**Found by** an independent model's test of the clients, which read the second part from the code.

**Symptom.** A channel of an expired token that repeated one probe cut the edge's capacity to a tenth. Sessions that abort each connection could take all 500 handshakes per second.

**Cause.** Each reply of the edge refunded a chunk, so probes had no limit, and they counted as the streams' relay time. Handshakes had only a limit per edge.

**Fix.** A datagram of the edge pays only for an acknowledgement. Refunding only for streams would still let a player provoke them. Relay time counts only while a
connection carries a stream, and the rest of the thread's time is left out of the sessions' CPU time, where it still halved the capacity. A session gets 4 handshakes per second after a burst of 8. Expired tokens, of which one player can collect many, leave
half of the edge's burst to valid ones, and yield their slots to them.

**Tests.** `GatewayTest.gives_a_session_no_further_messages_*`, `reports_no_datagram_of_a_connection_without_a_stream`, `limits_the_handshakes_of_a_session_*`
and `Gateway.gives_expired_tokens_no_handshake_or_slot_that_a_valid_one_needs`, and `CapacityEstimation.is_not_lowered_by_a_flood_of_the_gateway`.

**Cost.** Two readings of the clock per datagram to a browser.
