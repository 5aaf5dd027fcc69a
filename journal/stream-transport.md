# Carrying frames that depend on each other

## Problem

The transport assumed independent frames of at most 229 KB, decoded in `get_frame` under the client's lock (9.5 ms for two
720p streams). Header, status and shard fields took 132 bytes of a one-shard frame, against an `inter` image of 618.
Bytes and missed refreshes here are simulated, on generated rush hours.

## Decoding outside the lock

The client stays single-threaded and exposes decoding and the gate's comparison as steps of video work, which release the
host's lock around the computation. The simulator and the load generator run them in place, and the client library on a
thread of its own. `get_frame` copies a picture and applies the blend.

- Decoding on the network thread was rejected unbuilt: two 720p frames would delay pose updates and arrival times by 6 ms.
- A pair is compared after its refresh, not when it is decoded. Only then is it known that both frames met the deadline, and
  the result is not needed before the next refresh.
- `decode_frame` was documented as called only by `get_frame`, so a handle with that callback has no video thread.

At 720p the first version of `get_frame` took 1,031 and 1,179 µs at p99 on real processes. The first guesses were the
measurement of flicker and the release of a 1.4 MB picture. Both left `get_frame`, yet its median CPU time was then 1,110 µs
on a loaded machine, where `memmove` took 161: `std::ranges::copy` from a const range compiles to a byte loop with GCC 12
at -O2. With `std::copy_n` it takes 250 µs at the median and 497 at p99. The first two changes were not measured alone.

## Bytes

Variable-length integers and tick differences cut the fixed fields to about 85 bytes. A parity shard is as large as a data
shard, so splitting a small frame saves bytes at the price of a datagram. Bytes per frame, with parity and twins:

| Layout | 200 players, 15 s | 2,000 players, 30 s |
| --- | --- | --- |
| **Fewest shards** | **1,213** | **1,369** |
| Two shards above 800 bytes | 1,152 | |
| Two shards above 600 bytes | 1,101 | 1,238 |
| Two shards above 400 bytes | 1,050 | |
| Up to three shards of 600 bytes | 1,091 | 1,218 |
| Up to three shards of 300 bytes | 982 | |

The fewest shards meet the goal of 1,500. Splitting gains 10% more, but triples the chance that independent losses exceed
one parity shard, and the kernel already takes a third of an edge's CPU, so it was removed. The runs with 2,000 players
include 4 bytes of checksum per frame: all 3.4 million frames equalled the rendered ones.

## When to leave the chain

- Limiting the chain to the round trip plus 2 ticks, as reference-chains.md suggested, was wrong on a real queue. Delayed
  acknowledgements made the encoder use older references, whose larger frames prolonged the queue: a gap of 1,633 ms
  against 100 ms with a limit of 60 ticks.
- With that long limit, a blackout cost a further round trip, until the client had reported the loss. A blackout also drops
  updates, which a queue on the downlink does not. So the edge references an acknowledged frame whenever an update is missing.

Refreshes that 40 players missed in 20 s. The blackouts are each player's first, so no lead bridges them.

| Link | `tile` | `inter`, waiting for the report | `inter` | Bytes per frame, in that order |
| --- | --- | --- | --- | --- |
| Reference | 0 | 2 | 2 | 3,321, 1,071, 1,073 |
| 2% independent loss | 0 | 0 | 0 | 4,140, 1,159, 1,237 |
| 2% loss in bursts of 4 datagrams | 14 | 22 | 25 | 3,615, 1,162, 1,175 |
| The same without resends | 784 | 820 | 824 | 3,765, 1,116, 1,134 |
| Blackout of 17 ms | 18 | 48 | 18 | |
| 40 ms | 75 | 145 | 73 | |
| 100 ms | 212 | 282 | 212 | |
| 400 ms | 939 | 1,016 | 936 | |

A blackout now costs a chain nothing extra. A burst on the downlink alone still costs more than with `tile`: it spans more
of the smaller frames, and the chain waits for the resend.

## Large frames

Reed-Solomon over GF(256) has 255 shard indexes, so a frame is coded in blocks of at most 96 data shards, which leaves
indexes for 48 parity shards and a whole resend. A frame of more than 32 shards leaves in up to three bursts. A worker
flushes after each frame once a batch takes more than 1 ms; eight 720p frames would otherwise wait 60 ms for one flush.

## Edge CPU

A profile of two edges with 500 players under `inter` is flat: the kernel has 33%, and the encoder with its prefetches
about 13%, of which no function exceeds 4%. Parity takes under 1%. The machine was overloaded and had no instruction
counters, so no change could be measured, and none was made. One datagram per frame would mean no parity.
