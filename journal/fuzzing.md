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

## Gaps

- Coverage of the network targets was still rising.
- `peer` and `storage` accept an `InvariantError`, since those sources are trusted for meaning.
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
| `game` | Commands with the bundled game's payloads, and poses for its renderer |
| `storage` | Log segments and snapshots, with valid or invalid checksums |
| `scenario`, `configuration` | TOML and CSV files, host lists, key files, credentials and address text |
| `connection` | The plaintext of an authenticated TLS connection: hello, link emulation and other frames. A connection must not open under a node id that its certificate or its dialer rules out. |
| `requests` | The bodies of admin commands, applied to a logic node, and the dashboard's tap body and query value |
| `status` | A node's status JSON, and the dashboard's view of it |
| `history`, `results` | History tables, summaries and host results |
