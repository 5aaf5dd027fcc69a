# Changed commands got 200 and were dropped

**Found by** an independent model's test of backend records, and another's review.

**Symptom.** After commands 1 to 5, other payloads for 1 to 3 got 200. So did `02 00` in place of `01`, and any payload from before the last 64 batches.

**Cause.** The state kept one 64-bit hash per batch, which covers no part of it and collides for short payloads.

A new error code for what cannot be compared stalled the backend of 0.6.0, as a new tester (a model) showed. The API therefore reports it as `sequence_gap`, whose remedy is the same.

**Fix.** It keeps 16 bytes of each command's SHA-256, and refuses with `sequence_expired` what it cannot compare. A producer's name was also
identified by its hash; a colliding name now takes the next free id. See [the design](../../final-replies.md).

**Tests.** `backend.CommandComparison.*`, `BackendServerInFormat8` and `BackendStateTest.old_repeat_has_no_effect_and_is_refused`.

**Cost.** 16 bytes per retained command in memory and snapshots, at most 1 MiB per producer, and one SHA-256 per command. A repeat from before the last 64 batches is now refused.

**Limit.** Of a batch from before the activation, a node that has since loaded a snapshot has only the old hash. It accepts a whole repeat with that
hash, since refusing would fail every honest repeat during an upgrade.
