# Fourteen forged bytes closed a page's channel

**Found by** an independent model's test of the clients, and another's review of the dependencies.

**Symptom.** A DTLS record of epoch 1 with a body below 24 bytes stopped the picture for about 750 ms. Other forged records were not counted.

**Cause.** OpenSSL 3.0 treats a record without room for the nonce and the tag as a fatal error, before any authentication.

**Fix.** The session passes OpenSSL one record at a time, and after the handshake only those with an epoch, the version of DTLS 1.2 and a possible size.
Checking sizes alone would not do: OpenSSL skips only the header of a record with another version, so a short record can hide in its body.
A datagram without an authentic record counts as rejected.

**Tests.** `GatewayTest.counts_and_drops_forged_records_of_any_type_epoch_version_and_size`, and the fuzz target `dtls`, which requires that the channel still works.
