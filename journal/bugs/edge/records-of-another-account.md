# A pooled renderer showed another account's records

**Found by** an independent model's review.

**Symptom.** Account 2 with `{2: 5}` saw `{1: 6}` of the renderer's previous account. Two counters that rose from 5 to 6 together stayed at 5.

**Cause.** `RendererSlot` cached a copy of the records by their hash, also across a reset. That hash is symmetric in a key and a small value.

**Fix.** A queued scene shares the session's immutable record set, and the slot keeps nothing. Every other use of `state_hash.h` was audited:

| Use | Result |
| --- | --- |
| `Scene::records_hash`, by which games cache | Now 64 bits of a SHA-256 |
| A frame's state hash | Unchanged, since edges of two releases must agree. During an overlap a frame also has `records_hash`, which the gate compares if both twins send it. |
| Records and events in the logic tier's hash | Format 9 hashes the owner, key and size in separate steps. The store keeps both sums, so the activation visits no record. |
| Commands and producer names | [Fixed too](../backend/changed-commands-got-200.md) |
| Entities, timers, logins, request and branch ids | Fixed sizes or a random operand, so only chance collisions remain |
| Checksums of backups, cursors and the timeline; names derived from paths; `determinism` | They detect faults, or hash text without zero bytes |

An engine's reset already cleared its shared memory, including the records.

**Tests.** `renderers.RendererSlotTest.*`, `backend.BackendServerTest.records_hash_*`, `backend.StateHash.*` and `client.SimilarityGateTest.different_records_*`.

**Cost.** An edge computes a SHA-256 of each changed record, and no longer copies it for the renderer. A frame of an account with records has 11 more bytes during an overlap.
