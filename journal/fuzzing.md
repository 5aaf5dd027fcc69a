# Fuzzing

## Problem

Any token holder can send an edge well-formed messages with arbitrary field values. A parser test does not show what
those do to a state machine, and random datagrams fail authentication.

## Design

| Option | Result |
| --- | --- |
| Call the decoders only | 4,200 inputs per second. Kept as `decoders`, which found nothing. |
| Script one side of the protocol | Not built. Reaching a handover would need a second client and edge. |
| **Run real clients, edges and logic nodes, and let the input alter one channel's plaintexts** | Chosen. It runs only 50 to 110 inputs per second, but every input starts from valid traffic, and it found both network bugs. |

At that rate, chance is too slow. The first 737 `downlink` inputs missed the clock overflow, and seeds with an extreme
value at every offset found it in the next run. libFuzzer's length limit also never grew, hence `-len_control=0`.

## Findings

| Found by | Symptom | Fix |
| --- | --- | --- |
| `uplink`, from a seed | One update with tick 2^64 - 1 made a render worker loop forever | Ticks above 2^36 are malformed |
| `downlink` | Signed overflow on an edge's clock reading | The client ignores an invalid reading |
| `storage` | Segmentation fault on a snapshot with a valid checksum and a contradictory membership | Records must be well-formed, or count as damage |
| `storage` | Division by zero on a log that starts without a membership | `DiskError` |
| Reading, then `tests/security/` | One token caused 1,000 admissions per second, each with a renderer and log records | At most 21 in that test |
| Reading, then `tests/security/` | 1,000 attempt reports became 1,000 log records | 16, then 4 per second |
| Reading, then seeds of `requests` | `/members/remove` with an id of 1.5 removed member 1, and 1e300 was an undefined conversion. 119,000 inputs without such a seed had missed it. | An id must be a positive integer |
| Reading | A status reply had the same conversion, and its addresses went to the resolver | Both are rejected |
| `migration` | A snapshot with a session but without its avatar crashed the game's rules. A restore would have crashed every voter. | Such a snapshot or backup is refused |
| `feed_response`, from a seed | A worker visited every tick between a requested one and its clock. A player could do the same by requesting tick 1. | An update confirms at most 10 s |
| `downlink` | Signed overflow in the seal time of an acknowledged tick | A status with a tick above 2^36 is malformed |
| `slice_header` | A shift by 33 bits. Only the edge's own encoder writes this input. | Over 16 bits is an error |

The [dependency review](dependency-review.md) has the repeated nonces, and what ASan and TSan found in the daemons.

## Runs without a finding

Each ran for 10 minutes after the fixes, under ASan and UBSan, on an overloaded machine, so the rates are noisy.
Coverage is libFuzzer's count of edges, which includes inlined library code. A second figure is a further 10 minutes
with `-len_control=0`.

| Target | Executions | Coverage |
| --- | --- | --- |
| `uplink` | 44,813 + 48,891 | 10,567 |
| `downlink` | 51,723 + 55,236 | 10,295 |
| `feed_request` | 59,271 + 59,795 | 10,017 |
| `feed_response` | 57,345 + 65,841 | 10,241 |
| `peer` | 32,375 | 10,918 |
| `decoders` | 2,546,566 | 1,748 |
| `game` | 2,278,567 | 2,539 |
| `storage` | 3,333,726 | 2,991 |
| `scenario` | 888,104 | 1,844 |
| `configuration` | 820,621 | 1,579 |
| `history` | 996,678 | 2,846 |
| `results` | 175,864 | 1,752 |
| `connection` | 75,103 | 1,728 |
| `requests` | 826,164 | 3,423 |
| `status` | 2,928,188 | 2,786 |

After the relay, the load control and the gate's rounds changed these formats, their targets ran for another 10 minutes
at commit `d5aab53`, from the earlier corpora.

| Target | Executions | Coverage |
| --- | --- | --- |
| `uplink` | 31,952 | 10,850 |
| `feed_request` | 40,261 | 10,225 |
| `feed_response` | 39,038 | 10,507 |
| `peer` | 19,923 | 11,624 |
| `storage` | 5,075,073 | 2,953 |

At that commit, all 619 tests passed under ASan and UBSan, and the 178 tests of the threaded modules under TSan.

Before 0.2.0, every parser added since ff23b87 ran for 10 minutes, and so did the network targets whose formats had changed most.
Those with a finding ran after its fix.

| Target | Executions | Coverage |
| --- | --- | --- |
| `frames` | 2,576,560 | 1,115 |
| `inter` | 1,948,711 + 2,568,315 | 314 |
| `h264` | 86,355 | 113 |
| `signatures` | 6,346,154 + 7,839,115 | 291 |
| `slice_header` | 5,717,558 | 100 |
| `cell_edits` | 21,870,329 | 156 |
| `relay_bundle` | 22,844,539 | 61 |
| `migration` | 3,458,222 + 3,235,543 | 4,239 |
| `backup` | 1,055,414 + 1,078,748 | 3,528 |
| `traces` | 383,116 | 659 |
| `results` | 102,726 | 2,311 |
| `uplink` | 47,511 | 17,854 |
| `downlink` | 42,881 | 18,093 |
| `feed_response` | 60,602 | 17,078 |

At `16f0f66` and `c515e2f`, TSan reported nothing on real processes: the `faults` preset with 30 players, 15 faults, 3 workers per edge
and 2 load generator threads, and 27 tests of the cluster, backup, certificate and dashboard commands. One backup test failed in the
first round, which lacked the node program that blocks its disk. A planted race in a separate program was reported.

## Gaps

- Coverage of the network targets was still rising.
- `peer` and `storage` accept an `InvariantError`, since those sources are trusted for meaning. So does `migration`, and `peer`
  accepts the exit of a node whose peers claim another cluster id.
- `peer` has no complete run at 0.2.0. It stops at a signed overflow in `start_leading` with a tick near 2^48 from a forged peer
  message. That is not fixed: only a logic node can send one.
- Debian's OpenH264 is not instrumented, so `h264` gets no coverage from inside the decoder.
- The intact-disk record has no target. Only its own user can write it.
- `scenario` skips inputs with a slash or a backslash, so that it opens no file outside its directory.
- `requests` and `status` start behind cpp-httplib, which parses HTTP and decodes the query string.
- `connection` does not wait for an emulated delay, so most delayed messages are never delivered.
- Summaries are parsed but not evaluated.

## Targets

| Target | Input |
| --- | --- |
| `uplink`, `downlink` | Handshakes and stream messages between real clients and edges, altered before or after encryption. Another session must keep its frames. |
| `feed_request`, `feed_response`, `peer` | The messages of real edges and logic nodes |
| `decoders` | Frame codecs, shard assembly, TLS framing, and every message's syntax |
| `cell_edits` | The changes of a cell in a feed update |
| `frames`, `inter`, `h264` | Shards through assembly and decoding, and chains of encoded frames |
| `signatures`, `slice_header` | Two signatures through the gate and the blend; an H.264 byte stream |
| `migration`, `backup` | Snapshots and entries of every version; a restore, which must leave a state that runs and restarts |
| `relay_bundle`, `traces` | Bundles between hosts; recorded links and head motion |
| `game` | Commands with the bundled game's payloads, and poses for its renderer |
| `storage` | Log segments and snapshots, with valid or invalid checksums |
| `scenario`, `configuration` | TOML and CSV files, host lists, key files, credentials and address text |
| `connection` | The plaintext of an authenticated TLS connection: hello, link emulation and other frames. A connection must not open under a node id that its certificate or its dialer rules out. |
| `requests` | The bodies of admin commands, applied to a logic node, and the dashboard's tap body and query value |
| `status` | A node's status JSON, and the dashboard's view of it |
| `history`, `results` | History tables, summaries and host results |
