# Nine voters with a dead one restarted in over 5 s

**Found by** an independent tester (a model).

**Symptom.** With edges on two learners, frames resumed 4.6 to 5.65 s after eight of nine voters had restarted.

**Cause.** A rejoin gate needs the position of every edge. Each of the two spare connections kept a target for 1 s, although a
voter takes the position from the first request.

**Fix.** A spare connection also leaves a node that has been connected and silent for 500 ms. That exceeds any round trip at which
a handshake and a ping fit in 1 s. Rejected, by reasoning: leaving at once, which would multiply the TLS handshakes on voters
during their election. A dead target still takes 1 s.

**Tests.** `VotersInTheRejoinGate.all_get_a_connection_within_3_s_if_one_of_nine_is_dead`.

**Cost.** Up to twice the rate of handshakes while the voters are in their gates.
