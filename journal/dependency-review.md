# The code against what it relies on

## Problem

Tests on loopback and a healthy disk never reach most of a library's or the kernel's error paths, and cannot show a
repeated nonce. The code was therefore read beside libraft 0.22.1's source and Asio 1.22's headers. The kernel's
behavior and the limits of NIST SP 800-38D were from memory until the [second pass](#second-pass), and only the refusal to
segment was reproduced.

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

## Second pass

A model that did not write the code read the relays, snapshots in parts, load control, leadership transfer, and the
socket, TLS and file code.

| Subject | Source | Result |
| --- | --- | --- |
| TLS key usage | RFC 8446, section 5.5, as quoted by other implementations; OpenSSL's tracker | **Mismatch, fixed.** AES-GCM permits 2^24.5 records per key, and OpenSSL never updates a key by itself. A follower's link at 65 Mbit/s got there in about 13 hours. A session now sends a KeyUpdate every 2^23 records. |
| TLS errors | `SSL_get_error(3)` | The error queue is cleared before each read. After a fatal read, a connection with queued frames still tries one write. Left, since the connection closes either way: at worst the alert is lost and the logged reason is less precise. |
| `UDP_SEGMENT` | `udp_send_skb()` and `udp_v6_send_skb()` of several kernel versions | Confirmed: `EIO` for IPsec or no checksum offload, and `EINVAL` or, in later kernels, `EMSGSIZE` above the MTU. The limit is 64 segments or, later, 128. Older kernels count the headers against it, and the fallback covers their `EINVAL`. |
| Partial `sendmmsg` | `sendmmsg(2)` | Confirmed: an error is reported only for the first message, and the caller resumes there. |
| `fsync` | `fsync(2)`, `posix_fadvise(2)` | Confirmed: a directory needs its own sync, and eviction needs a sync first. Eviction is only an attempt. That a failed sync leaves clean pages is in neither page, and remains from memory. |
| Random nonces | NIST SP 800-38D, section 8.3, as quoted by several projects | Confirmed: 2^32 per key. The publication itself was not read. |
| libraft | 0.22.1's source | `RAFT_SNAPSHOT` takes or closes its configuration, also for an index behind the applied one. Relayed entries take the same path as the leader's. `RAFT_TIMEOUT_NOW` is ignored while entries are not durable, so a transfer gives no candidate a disk completion. |

## Review of corrected checks

The reviewer was a model that had written neither the checks nor their corrections.

| Correction | Verdict |
| --- | --- |
| Progress in `RandomFaults` ([rejoin gate](rejoin-gate.md)) | As strict. The permanent nodes must apply a new entry within 5 s, the extra voter must then join within 5 s, and all nodes must then progress. No node is exempt. The earlier check was never committed, so only the result was reviewed. |
| Inputs blocked by two outages ([simulator](simulator.md)) | As strict as the promise, which excuses an input only if an outage is in its way. An input is still required whenever 2 s without an outage follow it, and a test shows the boundary at 1.9 and 2.1 s. `docs/simulator.md` claimed more, an acknowledgement within 2 s, which nothing checks. The page is corrected. |
| No taps during a suspension | As strict. It removes only the suspension from the expected workload, and changes no promise. |
