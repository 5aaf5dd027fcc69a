# The code against what it relies on

## Problem

Tests on loopback and a healthy disk never reach most of a library's or the kernel's error paths, and cannot show a
repeated nonce. The code was therefore read beside libraft 0.22.1's source and Asio 1.22's headers. The kernel's
behavior and the limits of NIST SP 800-38D are from memory, and only the refusal to segment was reproduced.

## Mismatches, all fixed

| Subject | Mismatch | Fix |
| --- | --- | --- |
| AES-GCM nonces | An attach is idempotent per epoch, so an application that restarted with the same token got the running instance's key again, and numbered its packets from 0. A test showed the repeats. | The admission names the random id of the attempt that started the instance. Another client treats it as a refusal. |
| `UDP_SEGMENT` errors | `EIO` (IPsec, no checksum offload) and `EINVAL` or `EMSGSIZE` (path MTU) only raised a counter, so every frame was lost while handshakes worked. | That message's datagrams are sent one by one. Turning offload off for good was rejected: one bad path would slow all others. The test forces `EINVAL` with `SO_NO_CHECK`. |
| Failed `fsync` | The node stops, but the kernel marks the pages clean. After a restart they read as durable. | Files are evicted from the cache before they are read. Not tested, since that needs a failing device. |
| `rename` | The keys directory was not synced, so a power loss could undo a rotation step. | It is synced. |
| libraft on several threads | Its logging macro formats into static buffers whenever a tracer is set, and the default one is. `simulate --jobs` raced on them. Reading the `.c` files missed it, since the macro is in a header, and TSan found it. | The tracer is null, which also saves the formatting. `LIBRAFT_TRACE` has no effect now. |
| Asio's allocator | It depends on include order, so translation units paired `operator new` with `free`. ASan found it. | The build defines `ASIO_HAS_STD_ALIGNED_ALLOC`. |

## Checked without a change

| Subject | Result |
| --- | --- |
| libraft, entries | The library frees `batch` of received entries that it does not store. Stored, submitted and barrier entries come back in the update, and `RaftCore::step` frees their `batch` once. Buffers of memberships stay the caller's. |
| libraft, configurations | `RAFT_START`, `RAFT_SNAPSHOT` and `RAFT_CONFIGURATION` keep or close theirs on every path. An `InstallSnapshot` message owns none. |
| libraft, a failed `RAFT_START` | It would free the caller's entry array. With valid memberships it fails only without memory. |
| Stream keys | One key per direction and instance, replaced after 2^23 datagrams. Packet numbers cannot wrap. |
| Random handshake nonces | The limit is 2^32 per key, which is per token and direction. A client stays far below it, but replayed requests draw replies. At 3 µs each, one edge thread needs about 4 hours. The collision probability is then 2^-33, so a counter per token was rejected and `docs/security.md` states the limit. |
| `UDP_SEGMENT` limits | At most 64 segments and 65,507 bytes per message, and only the last segment is shorter. |
| Partial `sendmmsg` | The loop resumes at the first unsent message, and skips exactly one on an error. |
| Short writes | `pwrite` is repeated. An error ends the queue without a retry. |

## Review of corrected checks

The reviewer was a model that had written neither the checks nor their corrections.

| Correction | Verdict |
| --- | --- |
| Progress in `RandomFaults` ([rejoin gate](rejoin-gate.md)) | As strict. The permanent nodes must apply a new entry within 5 s, the extra voter must then join within 5 s, and all nodes must then progress. No node is exempt. The earlier check was never committed, so only the result was reviewed. |
| Inputs blocked by two outages ([simulator](simulator.md)) | As strict as the promise, which excuses an input only if an outage is in its way. An input is still required whenever 2 s without an outage follow it, and a test shows the boundary at 1.9 and 2.1 s. `docs/simulator.md` claimed more, an acknowledgement within 2 s, which nothing checks. The page is corrected. |
| No taps during a suspension | As strict. It removes only the suspension from the expected workload, and changes no promise. |
