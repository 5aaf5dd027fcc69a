# The browser's transport

A browser cannot send UDP. WebTransport and WebRTC data channels both offer unreliable datagrams, but both put a loss-based
congestion controller under the client's own, and both need a handshake per edge.

## The earlier study

Prototypes played H.264 at 640x360 for 105 s at 30 ms round trip, about 6,290 refreshes. These figures were not repeated.

| Gateway | Loss each way | Missed refreshes |
| --- | --- | --- |
| ngtcp2, BBR | 0% | 1 |
| ngtcp2, BBR | 1% | 62 |
| ngtcp2, Cubic | 1% | 114 |
| usrsctp | 1% | 134 |
| ngtcp2, patched to a window of at least 128 KiB | 1% | 3 |
| Delay and loss outside the tunnel | 1% | 4 |

| Echo of 1,100 bytes | WebTransport, ngtcp2 | Data channel, usrsctp |
| --- | --- | --- |
| Set-up at 50 ms round trip | 105 ms | 211 ms |
| Round trip p99 on loopback, 1,000 per second | 0.84 ms | 0.99 ms |
| Server's and browser's CPU at that rate | 4% and 29% | 6% and 37% |

Neither Debian nor conda-forge had libdatachannel or msquic.

## A district's outage

Repeated in Chromium 156, at 30 ms round trip: the set-up of a connection 1 s after others that nobody answered.

| Unanswered connections | WebTransport | Data channel |
| --- | --- | --- |
| 9 | 4,268 ms | 143 ms |
| 32 | over 10 s | 148 ms |

Chromium throttles a page's WebTransport handshakes by its pending and failed ones. A recovery probes up to 64 sites and has 2 s, and
standby connections to nearby sites die with the district. That decided for data channels.

## Queues after random loss

A source sent six datagrams of 1,200 bytes per tick (3.5 Mbit/s) for 30 s, at 30 ms round trip. Each row is one run on an overloaded
machine, where even the uplink's p99 was 11 ms, or 24 ms in the last four rows. The delay is that above the least one.

| Library, unpatched | Link | Delivered of about 9,700 | Delay p99 |
| --- | --- | --- | --- |
| ngtcp2 1.11, Cubic | 1% loss | 9,411 | 652 ms |
| ngtcp2, `max_tx_udp_payload_size` 65,527, no pacing | 1% | 9,598 | 11 ms |
| The same | 1%, and 0.5 s of blackout every 5 s | 9,131 | 405 ms |
| usrsctp 0.9.5, defaults | 0% | 9,704 | 30 ms |
| usrsctp, defaults | 1% | 9,453 | 731 ms |
| usrsctp, HighSpeed, no burst limit, RTO 100 to 200 ms | 1% | 9,562 | 582 ms |
| The same with H-TCP | 1% | 3,662 | 512 ms |
| The same with RTCC | 1% | 3,722 | 1,735 ms |
| The same with the default controller and a declared MTU of 60,000 | 1% | 9,589 | 13 ms |
| The same | 1%, and 0.5 s of blackout every 5 s | 8,478 | 25 ms |
| The same | 1%, and 1.5 s of blackout every 5 s | 1,992 | 359 ms |
| The same | 10% | 6,678 | 28 ms |
| The same at 10 Mbit/s and 80 ms | 1% | 3,750 of about 29,000 | 636 ms |

The guess that both libraries need a patch was wrong: each keeps a window of two packets, so declaring huge packets raises its
floor. But once usrsctp's window fills, it bundles the queue into packets of that size, which no path carries, and the loss feeds
itself: 183 such packets with 1.5 s blackouts, and 195 at 10 Mbit/s. Debian's usrsctp also dates from 2021, has process-wide state, and
would parse players' bytes beside the token keys.

One negotiated channel without order and retransmissions needs little of SCTP: a handshake, DATA, SACK, FORWARD TSN and HEARTBEAT.
`SctpAssociation` has that in 250 lines, with no queue and no window. It also opens the association itself, with a 50 ms timer in place
of the browser's 1 s, and acknowledges lost messages, so that the browser's window stays open on the uplink. OpenSSL does DTLS.
With it, eight players at 1% loss missed 17 of about 37,000 refreshes, as few as the earlier study's loss outside the tunnel.

libFuzzer ran the targets `gateway` (49,715 inputs) and `sctp` (2.9 million) for 10 minutes each under ASan and UBSan, without a finding.

## In the edge, on its port

A separate gateway needs a unit, a port and a certificate per site, and those in the site directory, which the log stores. STUN and DTLS
differ from the protocol's datagrams in their first two bytes, so the kernel's steering program gives them a socket of their own on the
edge's port instead. Firewalls, address translation and the directory stay as they are. The costs are a DTLS parser in the edge's
process, which only holders of credentials reach, and two more passes through loopback per datagram.

The gateway opens one socket toward the edge per address of a browser, not per connection. Otherwise a player could direct a stream at
a forged address, since the edge would see no change of address to validate.

Certificates of WebRTC have no limit on their lifetime, and the inner encryption does not depend on them. Deriving them from the token
key makes a fingerprint valid exactly as long as the credentials that it comes with. OpenSSL 3.0 has no deterministic ECDSA, so an
Ed25519 key signs the P-256 certificate.

## The thread's capacity

One thread relays every browser's datagrams, at about 60 µs per frame of `inter`, which is more than a worker takes to render it. Admission
saw that time only in the process's total. The options were not built side by side:

| Option | Verdict |
| --- | --- |
| One gateway per worker | A connection may change its address, so the kernel cannot steer it to one thread. |
| The gateway refuses connections while it is busy | The browser would see a timeout in place of a refusal, and open channels could still start streams. |
| **A resource of `CapacityEstimator`** | Refusals, headroom and shedding apply unchanged. A full gateway also refuses native clients. |

`RelayTimeMeter` takes CPU time, since each send over loopback may preempt the thread. It excludes handshakes and datagrams that
are not authentic, or else a flood would shed native sessions. With 1, 3, 8, 16 and 32 browsers on an overloaded machine, the estimate was 85,
142, 148, 203 and 231 sessions, as wake-ups were shared. No run has saturated the thread.

## A flood with credentials

Authentic records counted as relay time without a limit, so one browser could fill the thread, and the edge then refused every arrival. Each session
now has a token bucket of 1,000 chunks per second. By reading, a client sends at most about 8 datagrams per tick.

| Choice | Why |
| --- | --- |
| Per session, and kept until it is full again | A bucket per connection would be renewed by each of 500 handshakes per second. |
| Chunks, not datagrams | One record holds hundreds of heartbeats or messages, and each costs a system call. |
| Only authentic records spend, but an empty bucket drops before decryption | A forged source address must not use up a player's allowance. |
| Each datagram of the edge adds a token | The browser's acknowledgements grow with the bitrate. |

The gateway's socket also had no part in admission, although a browser's frames wait for the link there. Its queue and overflow now add to the workers'.
Every worker sees that whole queue, since a share per worker would hide it on an edge that fills one worker of many. The test holds a queue with
`UDP_CORK`. No run had browsers behind a real shaper.

## Set-up inside the client's timeouts

The page holds the newest datagram until its channel opens. The client already measures a slow first reply again, as for a paused
edge, so it needed no change. Chromium allows a page 500 peer connections, closed ones included until it collects them. In an outage
of 80 s among 152 sites, the page opened 1,222 without a refusal, and frames resumed 328 ms after the link.

## Runs in Chromium

All ran beside compilers, at a load average of 60 to 100 on 24 cores, and before second renderings and hedged recoveries. The host stole
27 and 53% of the time in the two samples that were taken. They show function, and nothing about freezes.

| Run | Result |
| --- | --- |
| 200 handovers, 5 players | 353 s. 200 of 242 completed, 239 had a freeze, and its p99 was 700 ms. |
| The same, 6 players on 8 cores, 53% stolen | Not finished within 200 s |
| 2 players for 40 s | 22 of 22 completed, with 41 and 48 gaps per player |
| Rotation of the token key, a drain to a new site, and the old key's deletion | One handover, and a longest freeze of 133 ms |
| 2.5 Mbit/s | 1,468 kbit/s, below the benchmark's limit of 1,500, and a longest freeze of 50 ms |
| The playable page with software WebGL | A handover had not completed 5 s after its start, and a tap took 380 ms. |

Firefox 153 completed two handovers with `inter` at 1% loss, in a network namespace with an address other than loopback. It had no
H.264 decoder there. Playwright keeps every page visible, so the tests use Puppeteer, under which a tab can be hidden.

At dc09db0, the test of 200 handovers had a 32-core machine to itself, with eight players and unrecorded stolen time. 200 of 202 completed, **138 froze, and the p99 was 200 ms.**
[The freezes](browser-freezes.md) have their own entry.
