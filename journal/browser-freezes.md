# Freezes in the browser

Eight players in headless Chromium froze in 138 of 202 handovers, with a p99 of 200 ms, on a 32-core virtual machine that ran nothing else.
The playable page had to be tested at 256x144 px, since its handovers were cancelled at 640x360 px. The prototype had no freeze in 7 handovers.

**The guess that the client caused those freezes was wrong.** [On an idle host](#an-idle-host), the unchanged client froze in none of 200. The first
run had not recorded its stolen time, so a host that stalled the pages is the likely cause, not a proven one. The cancelled handovers were a defect of the package.

## The trace

The pages recorded each callback, each frame's arrival and each decode, beside the threads' CPU and run-queue times. `findFreezes` in the
tests keeps the useful part: it blames a gap on a late callback (`page`), a late frame (`arrival`), or the client.

| Suspect | Finding |
| --- | --- |
| Long tasks of the client | None. It takes 12% of the main thread, of which AES-GCM is 2%, and Chromium another 8%. |
| WebCodecs | 1.1 ms per frame at the median on an idle page, but 70 to 200 ms on a busy one |
| The emulated link in Node.js | At most 10 ms late with eight players on an idle host |
| The gateway and the edges | Frames arrived about 100 ms before their refresh at the median. |
| The host | With 45% of stolen time, two players had 511 gaps of over 27 ms in 40 s, and with 6.5% they had 86. Most had no callback. |

## A page that is never idle

Chromium runs a page's tasks in order, and the next refresh is always queued. So on a page whose refresh takes a whole interval, a chain of
tasks advances by one per refresh. Two chains were affected:

- The package ran one step of the core per task: one submission, comparison or release. An overlap needs about five per tick.
- WebCodecs starts a decode from its owner's event loop, once the previous one has ended.

One player, beside a callback that spins for 18 ms per refresh, or for 25 ms in `hands_over_on_a_page_whose_thread_is_never_idle`:

| Design | Result |
| --- | --- |
| Before | 0 of 3 handovers completed, and frames waited up to 1.1 s. The test times out. |
| All due steps in the task of the datagram or the picture | 0 of 3. Decodes took 200 ms at the median. |
| Decoders in a worker, and one step per task | The test times out. |
| **Both** | 6 of 6. The test passes at a load average of 70 on 24 cores. |

The worker costs about 3% of a core. The whole core in a worker would also send requests on time, but `getFrame` could then not answer
within its call. That was not built.

## Drawing without a GPU

Software WebGL blocks the main thread until each image has been read back, which made the playable page one that is never idle. Chromium
offers it only behind a flag, so a user without a GPU got an error. `FrameView` now takes a 2D canvas there. On four cores with 11 to 15% of
stolen time, at 640x360 px:

| Painter | Refreshes per second | GPU process and main thread |
| --- | --- | --- |
| Software WebGL | 25 to 38 | 41 to 62% and 22 to 26% of a core |
| 2D canvas, under the profiler | 52 | 13% and 32% |

`failIfMajorPerformanceCaveat` does not refuse software WebGL under `--enable-unsafe-swiftshader`, so the tests can reach both painters.

## An idle host

`benchmarks/browser.sh 200_times` on 32 cores, one run per row:

| Commit | Stolen time | Frozen of 200 | Freeze p99 | Gaps: page, arrival, client |
| --- | --- | --- | --- | --- |
| 3cf7ff5, before these changes | Under 0.01% | **0** | 0 | Not recorded |
| 9e2ca30 | 0.03% | **0** | 0 | 0, 5, 0 |
| 9e2ca30, with an idle-priority loop on each core | 2.6% | 12 | 17 ms | 28, 2, 0 |
| 18801d0 | 0.01% | **0** | 0 | 0, 2, 0 |
| 18801d0, with the pages drawing their frames, as the test now does | 0.08% | **0** | 0 | 0, 2, 0 |

The loops were meant to avoid the host's wake-up latency, but they made it steal more.

All eleven late arrivals came within 1.4 s of the start of the rides, before the first handover, and ten cost exactly four refreshes. In 32 further
joins, such gaps also skipped as many ticks, while frames arrived 20 to 40 ms before their refresh. That fits a lost frame before the client has learned the link's
loss: one parity datagram, chosen for 0.1%, fails for 0.15% of the frames of five datagrams at 1%, so in about a ninth of the sessions within 80 frames.
The simulator's native client had no such gap in 24 joins. A clock
estimate that the channel's set-up distorts was ruled out: the ticks' due times did not move in 12 joins. 13 of the 32 joins also missed a refresh among their first three frames.

## A session's first losses

The link then logged each dropped datagram during 30 joins of 1.9 s. All four gaps of four refreshes followed the loss of two datagrams of one frame, which
had one of parity, on a path too long for a retransmission. The loss estimate is a moving average that starts from 0. A trial replaced that initial value by 0.5% for the parity count alone, which gave such frames
a second parity datagram for 3.5 s on a clean link.

| Client | Joins with a gap of four refreshes | Their times after the first frame | Stolen time |
| --- | --- | --- | --- |
| Before | 4 of 30 | 0.2, 0.8, 1.1 and 1.9 s | 7.8% |
| With the prior | 2 of 70 | 0.1 and 0.2 s | 11.4% |

The samples are small. The two remaining gaps had no log of losses. They are probably of frames that were requested before their size was known, and so with the parity of one datagram. 19 of the 70 also missed
one refresh among their first three frames, which is untraced. 100 simulated joins with `inter` and frames of 6.7 kB had no such gap without the prior.

With that prior on every path, `LimitedServer.does_not_oscillate_under_a_lasting_link_limit` had 87 handovers against its limit of 80, and that was not traced.
It [now applies](bugs/client/parity-of-first-frames.md) only where no resend is in time.

## After a suspension

An edge ends a channel after 15 s of silence, and the page took 750 ms to conclude that. It now opens a second channel with the first datagram
after such a pause, and cancels it at a reply. Frames resumed after 670 and 790 ms instead of 1,430 ms, on a busy machine.
