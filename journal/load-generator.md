# Load generator

## Problem

Every published figure is taken at a simulated player, and one thread plays hundreds of them. A late generator must
never improve a figure, and should cost about 12 µs per displayed frame, the design study's estimate.

## Design

- **The client runs in event time.** `SimulatedPlayer` passes each timeout and refresh to the client with its scheduled
  time, however late the thread is. A datagram enters the emulated link at a clock reading taken after it was read, so
  a frame that was read after its refresh cannot count. Lateness only delays datagrams. Polling once a millisecond adds
  about 0.5 ms in each direction.
- **Stream datagrams wait for the player's next event** and are then delivered with their own arrival times. A frame
  takes three timer expiries: the request, its departure from the link, and the refresh. Only a handshake reply has a
  timer of its own.
- **Players share sockets** and are told apart by session id. Their uplink datagrams are never merged: see
  [udp-transport.md](udp-transport.md).

## Cost

The 12 µs target is **not met** in any measurement so far. All ran on a virtual machine whose cores and cache were
saturated by compilers (load average about 40 on 20 cores), so they need repeating on an idle one. Each row is one 9 s
run of 120 players of `rush-hour` on one thread, with UDP offload, at most one missed refresh, and start-up included.

| Configuration | User, µs per frame | System, µs per frame |
| --- | --- | --- |
| LZ4, OpenSSL | 33.4 | 12.7 |
| Also prefetching due datagrams (no gain; removed) | 34.0 | 13.9 |
| Also Intel's AES-GCM | 28.9 | 11.9 |
| Also the tile codec | 23.8 | 10.8 |

In a profile of the first configuration, the kernel took 25%, LZ4 19% and OpenSSL 19%. An edge sent 5.2 KB per frame.
At so few players the wake-ups count: 40 µs each is about 6 µs per frame.

## Overload

With more players on those contended cores, a stall of over 100 ms made every player of a thread start a recovery.
Probes, parity and resends then multiplied the work: about 43 µs per player and tick in one run, and over 11 datagrams
in another.

| Attempt | Result |
| --- | --- |
| Expire all overdue timers, then read the sockets | With 1,000 players on one thread, a sweep never ended. No frame was displayed after 2 s, and the kernel dropped 697,412 datagrams. |
| Read the sockets after every 2 ms of timers, and discard uplink datagrams that are over 100 ms late | On two threads, no kernel drops. Lag stayed at 0.3 to 1 s. |
| Also discard downlink datagrams that late | With 300 players on one thread, lag stayed at 160 to 280 ms, against up to 345 ms. |

Shedding bounds the lag, but on these cores an overloaded thread did not return to normal. The default is therefore one
thread per 300 players, as far as there are cores. Discarded datagrams, socket drops and lag appear in every progress
line, and a run with high lag is spoiled.

## In the connected city

A late generator made its frames late, and an overloaded one kept 25 to 45% of its peak goodput. The following replaces the
clock reading, the discarding of downlink datagrams and the thread count above.

- **A datagram enters the link at its kernel receive time**, and no client runs past the time at which the sockets were
  read. The generator's lag now delays only the uplink and the decodes.
- **A relay's hold time, up to 2 ms, counts towards the emulated downlink delay.** A datagram still never arrives before
  its bundle. Both changes make the conditions milder than those of earlier figures.
- **A small frame is decoded at its refresh.** Its reference is checked and acknowledged on arrival. Late decodes therefore
  include the decoding time itself.
- Longer bundling was not built. Two hosts that share m players get about 1 + (m − 1) × window / 16.7 ms datagrams per
  bundle, and the city had about one.

| Change | Own gain, in simultaneous pairs on a busy machine |
| --- | --- |
| Decoding at the refresh | 11% in a prototype; 20% together with the receive times, in an overloaded pair |
| Not preloading the client's rings, and overlapping the due players' first cache misses | 6% |
| One picture for a thread's clients | 2%, 2% |
| Loads in place of long bursts of prefetches | None |

Together, and with 222 instead of 143 players per thread, a core plays 522 (511 to 537) players against 433 (424 to 460).
That is 1.21 times, and **misses the target of 1.25**. On a machine of 4 cores that it shares with edges, one thread for 208
players saturated, so such a generator gets two.

**Overload.** One generator thread played 300 to 1,020 players, in steps of 120. Each row is one run.

| Players beyond the thread's limit | Lowest goodput after the peak |
| --- | --- |
| Stay suspended; the limit falls by 15% and rises by 2% per step | 66% |
| Rotate every 0.5 s | 42%, 44% |
| Take turns of 1.25 s | 58% |
| Take turns of 1.5 s, at an even rate | 17% |
| **Stay suspended; the limit starts after 1.5 s and follows the busy share** | **94%** |

Turns were meant to keep every gap below 2 s. But a player who resumes causes a burst of work, and suspended players keep
their instances, so the edges' estimated capacity fell and they began to shed. A run with suspended players no longer has
its scenario's workload, and violates `history`.

## Fewer wake-ups

A wake-up costs about 50 µs, with its cold caches. The interval is now 1.5 ms. Uplink datagrams have their own timers, which
expire after the clients have run, so their estimated mean wait stays at about 0.8 ms. No datagram leaves early.

| Interval, 135 players on one thread, three simultaneous pairs each | CPU time | Bytes per frame |
| --- | --- | --- |
| 2 ms | −9% | +11% |
| **1.5 ms, with separate uplink timers** | −5% | −4% |

The price is more late decodes. With 2,000 players on an idle machine, they are 0.3 to 0.5% of the frames, against 0.04 to 0.25%
for 7415513, whose threads have 143 players instead of 222. The p99 lag is 1.9 ms instead of 1.4. The p99 freeze with late
decodes was 33 ms in two of seven runs and otherwise 17 ms, as it always was for 7415513.

With [the other changes](edge-speed.md#reaching-13-times), a core plays about 1.45 times the players of 7415513, which meets the target.

## Decoding on time

A device asks for its frame 2 ms before the refresh. With an interval of 1.5 ms, a timer resolution of 0.13 ms and passes of up to 1 ms,
0.3% of the frames were decoded after it. A handover's window has about 120 refreshes, so the p99 freeze with late decodes is 0 only below about 0.01%.

Each row has the runs of 2,000 players for 20 s on 32 idle Zen 3 cores. The machine's speed drifted by about 10% between them.

| Interval | Late decodes | p99 freeze with them | Players per generator core |
| --- | --- | --- | --- |
| 1.5 ms | 0.30% | 17 ms | 505 |
| 1 ms | 0.011% | 0 | 509 |
| **0.75 ms** | 0.002% | 0 | 468 |
| The same with a time slice of 0.3 ms (`sched_setattr`) | 0.008% | 0 | 524 |
| 0.5 ms | 0.001%, 0.019% | 0, **17 ms** | 427, 454 |
| The same with the short time slice | 0.031%, 0.004% | **17 ms**, 0 | 439, 436 |
| 0.25 ms | 0.002% | 0 | 415 |

Below 0.75 ms, the interval no longer decides. Both runs that missed had a wake-up that came over 2 ms late, and one stall of 15 ms of one
thread delays enough frames for the p99. The short time slice halved the wake-ups that were over 0.25 ms late, did nothing against those stalls, and was not kept.

Not built: running each client ahead of the wall clock by its link's least delay, which is exact, since no datagram can arrive sooner. It would need no
more wake-ups, but would decode a frame before it has passed the link, so the figure would no longer show that 2 ms suffice.

Two later runs at 0.75 ms, on a host that made the machine wait more, had 0.06 and 0.07% of late decodes, and a p99 of 50 and 33 ms. We did not trace those stalls.

### Threads that share their cores

A crowd of 1,500 among 5,000 players takes 23 of 32 cores. With 21 threads of 238 players, each 57% busy, two of three runs collapsed: the generator
lagged by over 100 ms, its clients asked for more bytes and probed, and it suspended players. The host made the machine wait for 61, 23 and, in the run that
held, 6 CPU seconds. A fair scheduler gives a thread that shares its core half of it, so a thread now has 150 players.

A thread also sleeps for two thirds of the time, and a busy or stolen core delays its wake-up. `PollingLoop` lets three neighbors take over a pass
that is 0.4 ms overdue. A thread that loses its core within a pass still delays its players. These are the late decodes of simultaneous pairs beside compilers:

| Players and stolen CPU time | Without | With |
| --- | --- | --- |
| 320, 4% | 19.4, 17.5, 0.69, 4.1% | 17.0, 10.5, 0.29, 2.6% |
| 300, 43% | 70.6, 61.1, 77.6% | 65.3, 61.6, 74.6% |

The generator's CPU time differed by −9 to +12% within the pairs. Missed refreshes were lower in five pairs and higher in two.
