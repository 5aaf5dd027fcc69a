# A wire format that can grow

## Problem

The encoding was positional, and its comment promised that fields could be appended. That was false in both directions: a new
decoder rejected an old `StreamUpdate` as truncated, and an old decoder took the appended bytes of `StreamStatus` for the start of
the image. Three checks required equal versions. Every release that changed a message therefore needed a full stop, which clients
from an app store cannot follow.

## Options for the encoding

| Option | Result |
| --- | --- |
| Generated code from `.proto` files | Not tried. It duplicates 100 structs or replaces their strong types, and links libprotobuf into the client. |
| Positional fields behind a length per struct | Not built. It appends as cheaply, but cannot drop a field, sends every zero, and has no library. |
| Tagged fields everywhere, through protozero | Measured below. The edge spends 0.5 µs more per frame, 1.5% of its 35 µs. |
| Tagged fields after a fixed positional prefix | **Chosen.** Most control messages have no prefix, and the frame path has nothing else yet. |

`transport_benchmark --benchmark_filter=code` gave these minima of three runs, on four reserved cores of a busy AMD EPYC virtual
machine with 0.4% of the CPU time stolen. The medians were up to 90% higher. Each cell has the nanoseconds to encode and to
decode, and the bytes.

| Message | Positional, 0.5.2 | Chosen | Tagged everywhere |
| --- | --- | --- | --- |
| `StreamUpdate` | 23, 63, 81 | 35, 58, 81 | 187, 261, 75 |
| `FrameHeader` and `StreamStatus` | 37, 50, 85 | 92, 83, 88 | 301, 258, 100 |
| `FrameShard` of 700 bytes | 31, 28, 714 | 35, 54, 714 | 78, 54, 718 |
| `InputCommand` | 18, 44, 24 | 28, 27, 24 | as chosen |
| `AttachCommand` | 10, 24, 43 | 61, 45, 37 | as chosen |
| `FeedUpdate` with 700 bytes | 43, 101, 761 | 91, 90, 752 | 104, 95, 748 |
| `PeerEnvelope` with 700 bytes | 36, 27, 794 | 163, 139, 802 | as chosen |
| `AppendRequest` with 700 bytes | 43, 64, 802 | 188, 95, 762 | as chosen |
| Reply to a probe | 26, 30, 108 | 258, 184, 104 | as chosen |

The chosen format is not quite free: a frame costs the edge 54 ns more, or 0.15%, and two length bytes. The prefix's third
added byte is a new field. An input stays at its size, since its record's length replaces that of its payload.

A wholly tagged reply with the longest values needed requests of 256 bytes instead of 192. On an uplink of 64 kbit/s, that raised the
median recovery from 1.38 to 1.95 s over 40 seeds. `SiteStatus` and `Admission` therefore have a fixed prefix, which the table's
last row predates, and the padding is unchanged.

## Details

- **Numbers from positions.** The field lists stay one line each, and concurrent additions conflict visibly in a merge.
  Equal types hide a swap from the bytes, so the vectors also record the names' order.
- **The outermost type selects the encoding.** `LogPosition` is tagged in a peer message and positional in a storage record.
  No call site changed.
- **Omit only zeros.** The first design omitted any field that equalled its default. A default such as the build's own protocol
  version would then have been replaced by the receiver's.
- **A message cut between two fields is valid**, and so was an empty one. TLS and AES-GCM exclude truncation, but two tests of
  malformed input showed that a few zero bytes became an `AppendRequest` of term 0. The envelopes therefore have a fixed prefix.
- **protozero 1.7.1** compares a length as `ptrdiff_t`, so with 32-bit pointers one of 2 GiB passes. `take_field` checks it again.
  Only that file includes the library, which keeps it out of every other compilation.
- **Tokens stay positional.** Games' backends build them from the documented layout, and every key derives from their bytes.

## Activation

A tagged field in a command is not enough: a new member would apply it, an old one would skip it, and they would diverge.

| Option | Result |
| --- | --- |
| Activate once every member has the format, as rules do | The last restart would end the chance to downgrade. |
| An activation command in the log | An old node would meet it in the middle of an entry that it has partly applied. |
| The entry's version is the active format | **Chosen.** A replica checks it before it changes anything, and semantics already depended on it. |

The leader takes the members' versions from the reports that select the rules. It re-encodes every command except inputs in the
active format, which drops unknown and inactive fields, whatever the builds of the edge and of the forwarding node.

A replica that halts on a later snapshot has an empty state. Its snapshot writer would have found that state verified, and replaced
the good file, so a halted replica now finishes no snapshot.

## Testing against a release that does not exist

`tests/upgrade` compiles the nodes a second time from edited copies of twelve files. That keeps test-only branches out of the
product, and shows that the recipe needs no other change. A run-time switch would have had both releases share one decoder.
With the leader's re-encoding removed, the test of a whole upgrade fails.

`benchmarks/rolling_upgrade.py build/release/bin --output DIR --players 200 --duration 85` ran once, on four cores with 29% of the
CPU time stolen. It upgraded, downgraded and upgraded every node, in 11 to 13 s each, and activated the format. All 1,311 handovers
were gated, none was cancelled, no client needed a recovery, and the four replicas had one hash. **The p99 freeze was 50 ms, not 0**,
and 88% of the frames were predicted. The load generator itself lagged by up to 237 ms, and there was no control run without
restarts. On 32 quiet cores, [three runs with 2,000 players](../docs/benchmarks.md#updates-during-play) then had a p99 freeze of 0.
