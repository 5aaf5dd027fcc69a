# Local cluster, dashboard and report page

## Problem

An operator needs a cluster that outlives one command, and a view of it that a browser can show without a web toolchain.
Site ids are arbitrary text, and a page on loopback can be addressed by any other page in the same browser.

## Decisions

The alternatives were rejected by reasoning; none was built or measured.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which processes `cluster down` stops | The holders of record locks, signalled through a pidfd. The kernel releases a lock at exit. | A PID file names another process after reuse. With a start time it still needs the boot id and a test for zombies. |
| When `cluster up` bootstraps | Until the cluster has had a leader once | "Whenever the data directories are empty" would turn the loss of all data into a new world, silently. |
| The dashboard's secret | A token in the URL's fragment, sent as a header | A cookie is shared by all ports of a host, and needs defenses against cross-site requests. |
| Updates | The server queries the nodes once per second, and pages poll it. | Queries per page multiply the load on the nodes. Server-sent events hold a server thread per page. |
| The freeze distribution | Bucket counts in an edge's status | Its last 16 attempts are a biased sample in a burst. Parsing `/metrics` doubles the requests. |
| The demo player | `Client` on a socket of its own | `SimulatedPlayer` follows a fixed scenario and cannot be tapped. |

## Measurements

These come from a shared, overloaded machine, so they are noisy upper bounds.

| With 300 real edges on 8 cores | Result |
| --- | --- |
| `cluster up`, `cluster down` | 8.0 s, 5.0 s (0.4 s and 0.2 s with 6 edges) |
| One `/api/cluster` reply | 73 kB |
| One redraw in Chromium without a GPU | 110 and 162 ms (16 and 24 ms with 6 edges) |
| The dashboard process with its demo player | 3 CPU seconds in 25 s, 60 MB |

## What failed

- A site added under load got no players of the load generator. Their clients learned of it, but the emulated link knew
  only the sites of the configuration at its start, and discarded every datagram to the new address.
- 400 players on those 300 edges saturated the 8 cores, and the page reported its server as unreachable once. It did not
  recur with the dashboard on other cores and no players.
