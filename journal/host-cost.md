# What a frame costs its host

## Problem

On separate machines a displayed frame took 49 to 56 µs of an edge's CPU time, against [a roofline of 11.6](time-budget.md). One edge host of the city of 10,000 spent 40 CPU seconds
on its six edges, but 18 on the relay and 83 on the tunnel, interrupts and the stall probe. Packets were therefore the worst gap. The aim on a quiet machine was 750 sessions per edge core instead of 610.

## Method

The development machine lost between 0 and 37% of its CPU time, and a frame took 23 to 47 µs with one binary. We therefore ran two clusters at once on five cores, each in its own network namespace, with both
builds' edges on the same two cores. Such a pair scatters by about 3%. One `perf record` of those cores resolves 0.05 µs per frame in a function. The machine has no performance counters.

## The relay

| Change | Own gain | Kept |
| --- | --- | --- |
| Its four threads take turns in serving all ports, each on its own core. Before, each woke every 2 ms for one port, so a stalled core held a quarter of the streams. | 1,520 to 1,680 wake-ups per second became 550. 18.1 to 14.2 µs per frame in one pair at 37% stolen time, and 16.2 to 14.0 in two consecutive runs at about 30%. | Yes |
| A tram's riders share a thread of the load generator. They had alternated, and each thread has its own bundles. | By a model of 3,000 players on 16 hosts, 66 bundles per interval instead of 112. Not timed. | Yes |
| Bundles wait during the emulated delay. The uplink's leave when the first datagram has passed its link, and the relay holds the others until they have. The downlink's leave every 4 ms. | With two peers, 1,187 to 459 bundles per second up, and 598 to 500 down. The uplink's datagrams wait about 1 ms less. No change of the CPU time on loopback, in three pairs. | Yes |
| One segmented message for consecutive datagrams to one worker, of which two thirds have the same size | With 280 players: 9.8 to 8.9, 8.7 to 8.6, 13.4 to 11.9 and 13.7 to 11.9 µs, at 9% stolen time. With 150: 9.7 to 10.3, 10.4 to 11.9 and 11.2 to 9.8, so nothing. | Yes |
| One set of bundles per load generator | Not built: a thread that stalls with the lock would stall all its host's players. | No |

A downlink datagram now waits up to 4 ms instead of 2. That shows only on a link whose delay is shorter. A thread that stalls during its pass still holds one port.

The city of 10,000 then ran on one set of 63 machines. These are means of the 28 edge hosts. The builds differ in much else, such as the second renderings.

| Run, in order | Frames per second | Edges, cores | Relay | Tunnel, interrupts and probe | Stolen |
| --- | --- | --- | --- | --- | --- |
| 4e369ef3 | 25,100 | 1.02 | 0.30 | 0.53 | 6.6% |
| 0.6.0 | 27,700 | 1.02 | 0.40 | 1.01 | 5.2% |
| 4e369ef3 | 24,000 | 0.96 | 0.29 | 0.64 | 6.0% |

A host has 22 to 24% less to do. The longest wait in the relay fell from 96 ms to 26 and 32, at the 90th percentile of the hosts. **The edges themselves gained nothing:** 313 to 333 sessions per core against 317.

## The edge

An edge with 15 sessions takes 65 ms per second, so about 48 ms are independent of its load. That is 13 µs per frame with 60 sessions. Of those 65, the feed's TLS, TCP and replica take a fifth, and the
sleeps 5%. Most of the rest is the first frames of each wake-up, which find the renderer's and the codec's tables cold. With 90 to 120 sessions, the kernel has 32% of the time, the codec 14%, the
renderer 13%, the scene query 5% and the loading of the instances 4%. No other function has 1%.

| Change | Own gain | Kept |
| --- | --- | --- |
| A header mask as one padded SHA-256 block | About 0.15 µs per frame in a profile. Five pairs did not resolve it: −0.7, +0.8, +5.6, +4.6 and −2.8% of CPU time, together with the next row. | Yes |
| No reading of memory limits for inline renderers | That thread fell from 1.5 to 0.5 ms per second. | Yes |
| Profile-guided and link-time optimization, trained on the simulator | None: a median of 518 sessions per core against 515, and a median ratio of 0.99, in nine simultaneous runs on 32 cores without stolen time. We did not check how much of the profile applied. | No |
| `-O2` with link-time optimization and `-fno-plt` | A median ratio of 0.97 in the same runs | No |
| Loading the 3,688 cache lines of hot code after each sleep | None: 38.1, 39.7 and 36.9 µs became 39.1, 39.8 and 35.8, at 37% stolen time. The loads took as long as the misses that they saved. | No |

**A wrong guess.** A third of the time is spread over hundreds of small functions on 530 pages, so we expected cold code to be the cost, and a compact layout to gain a tenth. The last three rows refute that.
The misses are those of data.

## Against 0.6.0

**The aim is missed, and the edge is 3% slower than 0.6.0.** These runs of `rush-hour --players 2000 --duration 30` alternated on 32 cores without stolen time. Each cell has 0.6.0 first, then fa95769d.
Every promise held, with a freeze p99 of 0 and a pose age p99 of 36 ms.

| Seed | Sessions per edge core | Tap p99, ms | Bytes per frame | Predicted frames |
| --- | --- | --- | --- | --- |
| 901 | 622, 556 | 94, 96 | 918, 915 | 0.001%, 0.004% |
| 902 | 573, 548 | 92, 95 | 892, 892 | 0, 0.013% |
| 903 | 570, 561 | 95, 96 | 952, 951 | 0.008%, 0 |

The cause is the second worker that an edge of 150 sessions now uses. In five simultaneous pairs a frame took 2 to 10% longer, with twice the wake-ups. The profiles show 0.8 and 1.5 µs,
mostly in system calls. One thread could run both workers' passes, but a game's inline renderers would then change threads, so we did not build that. We did not trace the tap latency's 1 to 3 ms.

## What stands in the way

750 sessions need 5 µs less per frame, and we found 0.3.

- The kernel takes 5 to 5.5 µs to send a frame and 1 µs to receive its request, in one system call per batch. Only kernel bypass would lower that.
- A frame reads about 560 cache lines that are cold after 16 ms, at 9 ns each.
- Fewer wake-ups [cost playout margin](edge-speed.md#changes), and fewer command batches [cost tap latency](tap-latency.md#batches).

Untried, with estimates from the profile: loading only the 55 used lines of an instance's 93 (0.3 µs), streaming stores for the cold reference slot (0.2 µs), and one mask per received datagram instead of three (0.15 µs).
