# A burst of handshakes that outlasted their timeout never ended

**Symptom.** About 750 edges connected to one learner on a machine with a load average of 60 to 100. After 150 s they had still not all subscribed, and 74% of all CPU time was in OpenSSL.

**Cause.** A handshake has two steps on the node's pool, and both waited in one queue in order of arrival. Once that queue was longer than half the timeout of 2 s, a connection timed out between its steps, and its edge
connected again. All work was then wasted.

**Fix.** Later steps go first, and first steps are taken newest first. Test: `HandshakeQueue.completes_all_handshakes_of_a_burst_that_outlasts_their_timeout`.
In one repetition at a load average of 70, the edges had subscribed and their players were joining after 28 s.
