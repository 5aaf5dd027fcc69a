# Fetching the records of arriving sessions

## Problem

A session's snapshot carried its whole account, up to 256 KiB, inside the tick's update. 150 recoveries put 39 MB in front of the next tick, so the edge's own players froze for 3 s
at 200 Mbit/s. The edge then found its feed late and subscribed elsewhere, and each new snapshot carried every account again: 297 MB in all.

## Design

An update names a large account's records by key, size and digest. The edge takes those that it has, and fetches the others. A session is rendered once it has all.

| Option | Result |
| --- | --- |
| The node pushes records in later updates, within a budget | Not built. The tick shares its message with them, the node must track each transfer, and a failover starts again. |
| The edge says as of which tick it has the records | Not built. A restore, a cold copy or a diverged node makes equal ticks no proof of equal records. |
| Digests in the update, and the edge requests the data | Chosen. A node keeps no state of a transfer, its reply needs no confirmed tick, and any node may answer. |

The digest is the prefix of SHA-256 that `Scene::records_hash` already used. A node computes it when it stores a record. Computing it at a subscription would take 170 ms for 1,000 full accounts.

Two kinds of record stay in the update, so that the usual case has no further round trip: whole accounts of 64 KiB in total, and the records that have changed since the edge's last tick, within [a token bucket](bugs/feed/record-changes-filled-the-feed.md).

Each connection has a window that aims at a queue of 10 ms. With one request per window, links of 10 Mbit/s were 57% busy, so a window has at least four.
The session with the fewest missing bytes comes first, so a resident that lacks one record passes the arrivals.

The waiting instance reports the phase `loading`. With `awaiting_state`, a client would end the attempt and penalize the edge.

## Results

Real processes on four cores, with four voters and accounts of 256 KiB.

| Case | Before | After |
| --- | --- | --- |
| 150 recoveries at 200 Mbit/s | 9 s, and 3.1 to 3.9 s for the residents; 297 MB | 1.0 s, and no gap; 40 MB |
| The same with two neighbors, at 40 Mbit/s, where the records need 2 s | | 3.2 s, and no gap; 51 MB |
| 200 recoveries beside an empty neighbor, without a limit | | 0.5 s |

Six runs of the first case had 0.7 to 1.0 s and no gap four times. One had 1.3 s, and 1.1 s for a resident, whose client had left the edge's instance during refusals for capacity.
One had **11.5 s and 10.1 s**, with 51 MB of feed, while the machine's load average was 85. It kept no logs, and is untraced.

With two neighbors, the clients changed between them 601 times, since a site's status does not count records in its load delay. That wasted the transfers in flight.
340 recoveries exceed the capacity of those cores: some took 5 to 7 s before and after, also with records of 64 bytes.

## Cost

A node hashes each stored record of an account once more, also when it loads a snapshot, and holds 16 more bytes per record. A join or a handover with a large account takes one to three
more ticks. An edge of 0.6.0 still gets whole accounts, and so does any edge from a node of 0.6.0.
