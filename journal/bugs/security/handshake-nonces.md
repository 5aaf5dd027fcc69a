# Replayed handshakes consumed random nonces

**Found by** independent models, which reviewed the dependencies and the known limits.

**Symptom.** Each replay of a recorded request drew a reply with a new random nonce, also for an expired token. That reaches AES-GCM's limit of
2^32 random nonces per key in about 4 hours.

**Cause.** The limit is the birthday bound of random nonces, and nothing counted or dropped replays.

**Fix.** An edge's reply nonces count from a random 96-bit start. They never repeat in one process, and two processes collide with a probability
that is linear in their reply counts. A table of 1,024 recent requests answers a repetition from one address with the stored reply. A key per nonce was rejected: equal
nonces would still give equal key streams.

**Tests.** The two replay tests of `HandshakeAbuse`.

**Cost.** An observer of two replies can tell how many the edge has sent in between.

**Open.** A stream keeps its ids across an address change (`LinkabilityKnownIssue`). The client does not see a NAT's change, and the clear packet numbers and
the 60 Hz timing would link the two addresses as well. It needs rotating ids and encrypted packet numbers, which were not built.
