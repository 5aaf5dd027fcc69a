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
| jemalloc with huge pages | 6%, in an overloaded pair | Later; see [the heap](#the-heap) |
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

## Reaching 1.3 times

Machines of one type turned out to have two processors: Zen 5 with AVX-512, and Zen 3, whose AVX2 code we had not profiled
in a running edge. Each cell is the median and range of the sessions per core, alternating with 7415513.

| Processor and build | Runs | Edge | 7415513 | Ratio | Load generator | 7415513 | Ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Zen 3, idle, 2,000 players, before the AVX2 changes | 4 | 513 (475 to 516) | 438 (414 to 444) | 1.17 | 585 | 443 | 1.32 |
| The same, after them | 3 | 585 (545 to 594) | 408 (403 to 434) | **1.43** | 622 | 419 | **1.48** |
| Zen 5, 20 shared cores, 2,000 players | 3 | 582 (567 to 601) | 480 (464 to 504) | **1.21** | 582 | 392 | 1.48 |
| Zen 5, four cores of a busy machine, 532 players | 3 | 617 (615 to 695) | 530 (526 to 536) | **1.17** | 637 | 438 | 1.45 |

**The edge meets the target on Zen 3 and misses it on Zen 5**, where the kernel alone takes 11 to 13 µs of a profiled frame.
The edge also sends 125 command batches per second where 7415513 sent 60, for [tap latency](tap-latency.md). TLS and its
sends take about 2 µs per frame there.

### Each change alone

The percentages are medians of five rounds on Zen 3. In each, eight builds ran at once with 400 players, and each build lacked
one more change. The times are those of the affected functions in profiles, per frame.

| Change | Edge | Load generator | Kept |
| --- | --- | --- | --- |
| jemalloc, with the whole heap in huge pages | 3%; on Zen 5, 0 to 11% in eight pairs | 6%; on Zen 5, 4 to 9% | Yes |
| Preloading positions and the batch's sessions, not whole versions; prefetching the retained frame | 2% | | Yes |
| Collecting a message's fields in a buffer on the stack | 1% | None | Yes |
| No second load of a prefetched reference; the decoder's load overlaps its parsing | Below 1%; 0.3 µs on Zen 5 | None; 0.5 µs on Zen 5 | Yes |
| Sprite images without padding, prefetched | Below 1%; 0.3 µs on Zen 5 | | Yes |
| Prefetching the socket's message headers | Within the noise; 0.3 µs on Zen 5 | None | Yes |
| Unused workers wake once per second instead of ten times | Within the noise | | Yes |
| [Waking the generator every 1.5 ms](load-generator.md#fewer-wake-ups) | | 6% | Yes |
| AVX2: an own table in place of Highway's `Compress` | Over 2 µs | | Yes |
| AVX2: tone changes of 4 bits, looked up with 8 shuffles | 2.0 µs, with the same bytes | The same function | Yes |
| AVX2: the first 12 tone votes of a probe, without packing | 0.7 µs, for 0.5% more bytes; none on Zen 5 | | Yes |
| 6 or 9 votes; one per 8 samples | Up to 0.3 µs more, for 3%, 1% and 5% more bytes | | No |
| AVX2: skipping exact blocks of 32 samples instead of 64 | None: listing them takes longer | None | No |
| Prefetches in place of loads for long spans | None, although 2.5 times as fast in a loop | 1% | No |
| The program's code in huge pages, with `MADV_COLLAPSE` | None | 1% | No |
| Prefetching the backdrop; a projection without branches | None | | No |
| Waking the edge every 5 ms | 0 to 3%, for 2 to 4 times the missed refreshes | | No |
| Every 8 ms | None in two runs, which failed the guards on pose age and predicted frames | | No |

### The heap

We first put the whole heap of every process into huge pages. That was a mistake. The city's hosts back memory lazily, so the
first access to a huge page took about 15 ms there, and 6.5 ms on the development machine. While all players joined, the median
load generator stalled for 15 to 17 ms in each second instead of 5 to 8, and the p99 of the event's joins rose from 0.3 to 1.5 s.
Other changes were in those runs too. A thread that mapped four huge pages in a row also stalled a worker on its core for 9 to 28 ms.

Now an edge maps 4 MiB plus 60 KiB per `max_sessions` before it listens, at most 48 MiB, and a load generator 128 KiB per
player. Everything else has small pages, of which a paced thread keeps 8 MiB resident. That thread has the normal priority,
because it briefly holds the allocator's lock. The mapping takes 1 to 3% of an edge's CPU time in a run of 20 s, and is counted.

| Anonymous memory with 135 players, MB | glibc | Now |
| --- | --- | --- |
| Edge with `max_sessions = 420` | 19 | 37 |
| Load generator | 14 | 26 |
| Logic node | 4 | 13 |

No process returned memory [at first](#returning-memory). With one arena, 24 simulator seeds on four threads took 4.5 s of CPU time instead of 5.2.

### A host of the city

Four edges, one load generator with 220 players, and three voters shared four Zen 5 cores. Each cell is the median of three
alternating runs, per process. The join is the first 6 s.

| | Edge before | Edge now | Generator before | Generator now |
| --- | --- | --- | --- | --- |
| CPU time, ms per second | 122 | 115 | 458 | 402 |
| Sleeps per second | 272 | 259 | 1,784 | 1,253 |
| Workers' page faults during the join | 1,509 | 81 | 4,208 | 131 |
| Later, per second | 46 | 0.5 | 89 | 0.4 |

A request, its frame and a feed update cross no thread on such an edge: worker 0 reads the socket and the feed, renders and
sends, in one of its 250 wake-ups per second.

Untried: kernel bypass, and a connected socket per client, which would save the route lookup (0.8 µs) and cost a system call per
frame. Merging datagrams to players who share a socket would help only the load generator's players.

## Aiming for 1.5 times release 0.5.2

Release 0.5.2 (25d9a97) served 475 sessions per core where 0.3.0 served 594, and later features cost another 8%, which we did not trace to one change.
A study on an Intel Xeon with 600 players found 35.9 µs per frame against 27.7. Worker placement explained 7 µs: every worker woke every 4 ms, for 7 frames instead of 29, and a
wake-up costs about 70 µs with its cold caches. Header masks took 0.8 µs. Its microbenchmarks add up to 18.3 µs with sleeps and without any bookkeeping,
which would be 1.9 times. Fewer command batches, a state hash only in handovers, AES masks and fewer retained frames each gained nothing that it could resolve,
and io_uring was slower than `sendmmsg`. We repeated only the packing.

### Packing

| Rule | Result |
| --- | --- |
| The emptiest worker | 416 sessions per core, in one run of 2,000 players on 32 Zen 3 cores |
| Fill to half while a frame takes under 230 µs | `uses_all_its_workers_when_the_frame_cost_rises` fails, with frames of 167 µs that become 4.5 times as costly |
| The same under 120 µs | 494 to 568 in six runs. A worker's first few frames include its wake-ups and exceed any such threshold, so the first sessions still spread. |
| Always to half | 528 and 555 |
| **To half under 60 µs, and to a ratio that falls in proportion above it** | More sessions lower the measured cost, which raises the limit. Not timed alone. |

The price is that a packed worker is overloaded once its frames cost more than twice as much. Its own controller then sheds the excess.

### The other changes

Times are µs per frame of the affected functions, in profiles of that scenario on Zen 3 unless marked as a microbenchmark. Those ran on a busy Zen 5 with AVX2. The pictures and the
encoded bytes are unchanged.

| Change | Own gain | Kept |
| --- | --- | --- |
| The tone table as a hash table of 16 columns. Only 11 of its 256 levels change in an average frame, so 2 or 3 shuffles replace 8. | 1.16 to about 0.65, also in the decoder. A table without zeros takes 16 shuffles. | Yes |
| No copy for a shift of 0, which 61% of the scripted frames have | 0.58 to 0.28, also in the decoder | Yes |
| Coding inexact vectors instead of blocks of 64 samples (123 instead of 172 per frame), the four modes' costs in one vector, and packing in a separate loop | 2.96 to 2.30, and 0.74 to 0.56 in `pack_nonzero` | Yes |
| The same units in the decoder | Microbenchmark: 0.3 slower, since listing them takes longer | No |
| Selecting the stand-in's visible entities with SIMD | Microbenchmark: 1.77 to 1.41 | Yes |
| Prefetching the avatar's entity one frame ahead | It was 38% of the samples of `collect_visible_entities`, which takes 0.56. Not timed alone. | Yes |
| One SHA-256 block for a header mask, without the buffering calls | Microbenchmark: 75 to 57 ns, so 0.07 per frame | No |

**A wrong guess.** Profiles showed stalls after stores whose addresses depend on data, so we assumed that the host disables speculative store bypass, and moved the loads of the tone votes and of the
entity selection before their stores. Both became slower, by 0.2 and 0.6 µs, and a direct test showed that loads do pass such stores.

Of the remaining 30 µs on Zen 3, the kernel has 9.5, the codec 6.5, the renderer 4, the scene query 1.6, and cryptography 1.6. No other function reaches 0.9 µs. Untried:
loading only the used parts of an instance (about 60 of its 85 cache lines), letting the renderer draw into the encoder's reference (0.5 µs), one header mask per
received datagram instead of three (0.25 µs), profile-guided optimization, and AF_XDP.

### Result

**The target is missed: the medians give 1.20 times.** These are all runs of `rush-hour --players 2000 --duration 30` at e30a16ce, alternating with 25d9a97 on 32 Zen 3 cores. Each cell
has 25d9a97 first. Every promise held, the freeze p99 was 0, and the pose age p99 36 ms.

| Seed | Sessions per edge core | Per generator core | Late decodes | Freeze p99 with them, ms | Tap p99, ms | Bytes per frame | Predicted frames | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 71 | 398, 523 | 497, 419 | 0.78%, 0.003% | 33, 0 | 96, 94 | 877, 889 | 0.012%, 0 | 1.0%, 0.1% |
| 901 | 467, 560 | 599, 457 | 0.13%, 0.002% | 17, 0 | 95, 94 | 905, 920 | 0.008%, 0.027% | 0, 0 |
| 902 | 490, 615 | 616, 504 | 0.11%, 0.002% | 17, 0 | 94, 93 | 878, 892 | 0.010%, 0.026% | 0, 0 |

The generator takes 19 to 31% more CPU time than that release's. Frames take 1.5% more bytes, and two seeds predicted more of them. We traced neither.

**The crowd held in one of three runs** of `crowd-event --players 5000 --event-players 1500` at that commit, where it takes about 22 of the 32 cores.

| Seed | Stolen | Freeze p99, ms | Frozen handovers | Missed refreshes | Promises |
| --- | --- | --- | --- | --- | --- |
| 21 | 18% | 3,817 | 3,422 of 4,961 | 26% | `freeze`, `inputs`, `recovery` and `history` violated; the generator lagged by over 100 ms |
| 22 | 0.4% | 83 | 51 of 3,731 | 0.087% | `freeze` violated; the generator kept up, and every frozen handover was `edge_late` |
| 23 | 0.1% | 0 | 1 of 3,882 | 0.0015% | Held |

Seed 22 is not traced. Packing is a suspect, since a half-loaded worker that must share its core has no slack. The next section repeats it.

### Packing to a third

The crowd ran with seeds 21, 22 and 23 on 32 cores without stolen time. Ratios 0.5 and 0 alternated on one machine at e6bce1fe, and a third ran on another, with 7f889c42's changes.
**All nine runs kept every promise**, so the freeze of 83 ms did not recur, and packing is not proven to have caused it.

| `packed_ratio_max` | `edge_late` refreshes | Frozen handovers | Busiest worker, % of a core | Machine, % busy | Sessions per edge core |
| --- | --- | --- | --- | --- | --- |
| 0.5 | 1, 1,486, 0 | 0, 1, 0 | 59, 61, 65 | 76 to 81 | 464, 458, 461 |
| 0 | 8, 8, 14 | 0, 0, 1 | 18, 18, 20 | 82 to 87 | 370, 363, 368 |
| **1/3** | 12, 101, 6 | 0, 1, 0 | 41, 44, 44 | 68 to 80 | 466, 468, 480 |

A worker that was packed to half of its capacity, or 45% of a core, reached 65% in the crowd, which a shared core does not give it. A third stays below half of a core, and
cost nothing that these runs resolve. Seed 22 missed most of its refreshes in second 36 with both ratios, so that scenario has a trigger there, which we did not find.

The rush hour of 2,000 players then alternated with 25d9a97 on 32 Zen 3 cores, without stolen time. Every promise held. Each cell has 25d9a97 first.

| Seed | Sessions per edge core | Freeze p99 with late decodes, ms | Tap p99, ms | Bytes per frame |
| --- | --- | --- | --- | --- |
| 71 | 477, 572 | 17, 0 | 95, 94 | 879, 889 |
| 901 | 443, 567 | 17, 0 | 96, 95 | 905, 916 |
| 902 | 452, 571 | 17, **17** | 95, 94 | 881, 893 |

**The medians give 1.26 times, so the target is still missed.** The frame path has not changed, and 25d9a97's median differs between machines. A frame takes 29.2 µs, the target allows 24.6, and the
roofline with sleeps is 18.3. By the profile above, which we did not repeat, the kernel's 9.5 µs are the only stage that could yield the missing 4.6 alone. That needs kernel bypass.

### Returning memory

Eight edges that had served two 720p players held 369 MB. jemalloc's decay would also purge the huge pages and the resident reserve, on the threads that allocate. Instead, the reserve's thread
allocates the free blocks once over 16 MiB have been free for 10 s, discards the pages of all but those two kinds, and frees them again. Free gaps below 256 KiB stay. Logic nodes do not
take part, since each snapshot would fault its buffers in again during a tick. It is tested on the allocator alone, and we did not repeat the 720p run.
