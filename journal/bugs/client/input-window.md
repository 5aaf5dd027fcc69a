# Large inputs waited although they kept both limits

**Found by** three independent model testers: of the client library, of request histories and of the world.

**Symptom.** 90 inputs of 128 bytes per second at a round trip of 80 ms were acknowledged after over 3 s, and `send_input` began to
fail. So were 100 per second behind a backhaul of 40 ms.

**Cause.** Every batch began at the oldest unacknowledged input, so one datagram, or 8 large inputs, travelled per round trip. Behind a
long backhaul, the edge also repeated inputs after 80 ms although their commits were on the way, and the repeats took the client's tokens.

**Fix.** Beside each update, an `InputRange` carries inputs that did not fit, and cycles through them, so the edge still stores none. The edge
waits at least one feed round trip before a repeat, and repeats have their own token bucket. A status has up to 48 acknowledgements
instead of 32, which covered only 266 ms at the rate limit.

A first trial had only the second batch, and passed one of the three reproductions: the batch followed the newest inputs, and never
returned to a gap. Its field in every update also changed the sizes of
all sessions' datagrams, so the range is now a message of its own.

**Tests.** `InputDelivery.large_inputs_below_the_rate_limit_build_no_backlog` and `InputDelivery.backlog_of_large_inputs_drains_while_more_follow`.

**Cost.** While the pending inputs exceed one datagram, a client sends a second one per tick. During a logic outage an edge may submit
240 inputs per second for a session instead of 120.
