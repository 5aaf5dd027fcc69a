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
| Prefetching a whole batch of receivers, and the next two instances while one renders | 1.3 to 1.7 µs | | Six paired runs | Yes |
| Huge pages for the heap | 0.4 to 1.0 µs | 0.4 to 1.0 µs | Three paired runs | No: 12 MB more per edge |
| Waking every 8 ms instead of 4 (load generator: 2 instead of 1) | 1.5 to 3.4 µs | 1.5 to 2.0 µs | Six paired runs | No: `poll_interval_ms`, see below |

The longer interval raised p99 pose age from 36 to 38 ms and p99 tap latency from 86 to 90 ms. It also takes 4 ms from
the margin of every frame and from the 9 ms within which a resend must be answered. The freeze comes first, so the
interval stays at 4 ms. In three later pairs on a busy machine, 8 ms missed 0.0005% to 0.0009% of the refreshes, and
4 ms none. The load generator's interval has no switch.

## Wrong guesses

- We expected TLB misses to dominate under nested paging. Huge pages gained 3%.
- We expected prefetching to gain as much at the edge as in the load generator. The edge visits a session once per
  frame and had already prefetched its largest part, the history buffer. The load generator visits it four times.
- We expected gains from link-time optimization, from aligning the pixel buffers to cache lines, and from prefetching the
  backdrop's rows. Each was within the noise of two paired runs. The alignment stayed, since it costs nothing.
- We expected the load generator to gain a quarter from prefetching all due players in four stages, one per pointer
  level. It gained 2% for 60 lines, and was removed. The stalls only moved into the prefetch instructions, so the limit
  is the memory bandwidth of one core on a shared host, and not the latency.
- Page faults are very slow on these machines. The first run on a fresh one missed 25,000 refreshes in one second of
  its warm-up, and later runs did not.

## Where the rest goes

With 133 sessions an edge renders 32 frames per wake-up, and each wake-up starts with cold caches. Following a chain of
pointers through 256 cache lines took 4 to 7 ns per line in a loop, and 205 to 227 ns after a sleep of 3 ms, with or
without huge pages. Waking once per tick lowered a frame from 28.5 to 23.5 µs, so the wake-ups cost 6.6 µs per frame at
4 ms, and 21.9 µs would remain without any. About 9 µs of that are the kernel's two passes through the network stack.
No poll interval therefore reaches 20.8 µs on such a host at a busy time. The profile is flat. The largest single function has
5%, and the kernel 37 to 40%, of which 11 points are the receiver's half of loopback delivery. The table by stage is in
[the benchmarks](../docs/benchmarks.md).

Untried: profile-guided optimization, not decrypting parity that a complete frame no longer needs, and
sharing the renderer's tables between the edge processes of one machine.

## Overload fed itself

With 2,000 players on 8 cores, at about 85% CPU, five of six runs collapsed after one stall and did not recover.

- The client counted shards that were merely late as lost, and asked for more parity and for resends.
- A client that suspected its source probed 16 sites every 40 ms, four times the cost of its frames.

With losses counted only when they cannot be lateness, and probe intervals that double, one of two such runs still
collapsed, on the slower machine. A machine that is out of CPU still recovers slowly; see
[failures](../docs/failures.md#what-is-not-survived).

With 2,100 players on 7 cores, about 10% beyond their capacity, 47% to 58% of the refreshes were missed in three runs,
and a frame took 6.1 to 7.4 KB instead of 4.6. At 1,800 players, 90% of the CPU, a pause of all processes for 0.3 s was
over within a second. Three attempts to keep clients from asking for parity and resends under overload were dropped:

| Sign of overload | Response | Missed refreshes, two runs |
| --- | --- | --- |
| A round trip queues for 60 ms | Ignore losses for 2 s | 51%, 59% |
| The same | Also forget earlier losses and send no resend request | 46%, 67% |
| A shard arrives 3 ticks after its refresh | The same | 35%, 46% |

The amplification is not the main cause. The scheduler gives the many edge threads what they ask for, so the few load
generator threads fall behind, and their standing queue makes every frame late.

## Against the baseline

| Alternating runs, 2,000 players | Baseline | Then current | Ratio |
| --- | --- | --- | --- |
| Before the batched prefetching | 230 (229 to 238) | 579 (556 to 580) | 2.5 |
| After it, on another host, with the baseline's default of 4 load generator threads | 82 (81 to 90) | 567 (524 to 575) | Invalid: the baseline missed over half of its refreshes |
| After it, with 7 threads | 224 (217 to 231) | 545 (541 to 562) | 2.4 |

The hosts differ by more than that change gains. With 5,000 players, alternating on one host, it gave 513 (489 to 535)
against 493 (483 to 531), which is within the noise. Only the simultaneous pairs resolve it.

## With the inter-frame codec

The codec had raised a frame from 24.3 to 31.4 µs at the edge, against a roofline of 15.4 µs with warm caches. The target
was 1.3 times the sessions per core. **We reached 1.13**: 477 (463 to 493) against 424 (419 to 442), in seven alternating
runs. Two earlier comparisons of three runs each gave 1.17, before and after the changes to prefetching below. Meanwhile
the edge gained a state hash per frame (0.8 µs), a second socket and more measurements for admission.

Gains are from simultaneous pairs of one edge with 135 sessions on a busy machine, where a frame took 32 to 55 µs. One
pair scatters by about 3%.

| Change | Own gain at the edge | Kept |
| --- | --- | --- |
| Coding only the inexact blocks, without a residual buffer | Micro-benchmark: encoding 2.8 to 2.2 µs, decoding 1.7 to 1.5 µs | Yes |
| One ground table instead of four, and shifting the history while it is blended | Within the micro-benchmark's noise; 0.6 µs less in backdrop and exposure | Yes |
| Batches of up to 64 frames instead of 8 | Not measured alone; a prototype with 32 gained 3% | Yes |
| Paced prefetches, loads for long spans, and preloading the replica | 9%, 4% | Yes |
| Starting a frame's address translations together | 2%, 2% | Yes |
| Prefetching the sprites' images | None: the stall moved | No |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 3 to 5% | No |
| mimalloc | 1%, 7%; with its large pages 6 to 8% | No |
| jemalloc with huge pages | 6%, in an overloaded pair | No |
| Waking every 8 ms | None in three runs of 2,000 players, which all failed the guard on predicted frames | No |

The allocators' gains showed only on a loaded machine, and not in three runs on an idle one. Large pages also need an
environment variable at the start of the process, and a studio's server chooses its own allocator.

**Long bursts of prefetches are dropped.** We had assumed that they only stall. Each cell is the time in ns to request
cold cache lines, plus the time to use them 3 µs later, with 4 KB pages:

| Lines | No request | Prefetches | Loads |
| --- | --- | --- | --- |
| 16 | 27 + 779 | 453 + 39 | 742 + 39 |
| 48 | 27 + 1,083 | 458 + 316 | 951 + 66 |
| 144 | 33 + 2,279 | 888 + 823 | 1,744 + 130 |

Prefetches at intervals of about 10 ns were not dropped. About 430 ns of a first access is its address translation, or 200
ns with huge pages. A frame reads about 28 KB of its session's state, and the shared tables are cold after each sleep. The
profile remains flat: the kernel has 32%, and no function more than 4.3%. Kernel bypass is untried.
