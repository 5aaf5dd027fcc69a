# Speed of the edge and the load generator

## Problem

The goal of 1,000 sessions per edge core allows 16.7 µs per frame, and the requirement of 800 allows 20.8 µs. The design
study added up warm-cache measurements to 29 µs with LZ4 and 16 µs with a faster codec. The [baseline](baseline.md) took
81 µs on a busy machine.

## Method

The same binary took between 23 and 33 µs per frame on different virtual machines of one type, so runs on different
machines or at different times cannot be compared. We ran both variants at the same time on one 8-core machine, with
532 players on 4 sites each. Two copies of one binary then agreed within 2%.

## Changes

| Change | Own gain per frame at the edge | In the load generator | Measured by | Default |
| --- | --- | --- | --- | --- |
| Tile codec in place of LZ4 | 16 to 20 µs | 6 µs | Micro-benchmark, [frame codec](frame-codec.md) | Yes |
| `UDP_SEGMENT` | 12 µs | 1.5 µs | Micro-benchmark, [UDP transport](udp-transport.md) | Yes |
| Intel's AES-GCM | 2.7 µs | 2.7 µs | Micro-benchmark, [encryption](datagram-encryption.md) | Yes |
| Prefetching a session's state, with its keys inline | 0.4 to 0.7 µs | 3.4 to 4.3 µs | Three paired runs | Yes |
| Huge pages for the heap | 0.4 to 1.0 µs | 0.4 to 1.0 µs | Three paired runs | No: 12 MB more per edge |
| Waking every 8 ms instead of 4 (load generator: 2 instead of 1) | 1.5 to 3.4 µs | 1.5 to 2.0 µs | Three paired runs | No, see below |

The longer interval raised p99 pose age from 36 to 38 ms and p99 tap latency from 86 to 90 ms. It also takes 4 ms from
the margin of every frame and from the 9 ms within which a resend must be answered. The freeze comes first, so the
interval stays at 4 ms. It is the constant `edge_poll_interval`; the loss-recovery margins would have to be tuned again.

## Wrong guesses

- We expected TLB misses to dominate under nested paging. Huge pages gained 3%.
- We expected prefetching to gain as much at the edge as in the load generator. The edge visits a session once per
  frame and had already prefetched its largest part, the history buffer. The load generator visits it four times.
- Page faults are very slow on these machines. The first run on a fresh one missed 25,000 refreshes in one second of
  its warm-up, and later runs did not.

## Where the rest goes

With 133 sessions an edge renders 32 frames per wake-up, and each wake-up appears to start with cold caches: drawing the
backdrop takes 0.25 µs in a loop and about 1.1 µs in the profile. The profile is flat. The largest single function has
5%, and the kernel 37 to 40%, of which 11 points are the receiver's half of loopback delivery. The table by stage is in
[the benchmarks](../docs/benchmarks.md).

Untried: link-time and profile-guided optimization, not decrypting parity that a complete frame no longer needs, and
sharing the renderer's tables between the edge processes of one machine.

## Overload fed itself

With 2,000 players on 8 cores, at about 85% CPU, five of six runs collapsed after one stall and did not recover.

- The client counted shards that were merely late as lost, and asked for more parity and for resends.
- A client that suspected its source probed 16 sites every 40 ms, four times the cost of its frames.

With losses counted only when they cannot be lateness, and probe intervals that double, one of two such runs still
collapsed, on the slower machine. A machine that is out of CPU still recovers slowly; see
[failures](../docs/failures.md#what-is-not-survived).
