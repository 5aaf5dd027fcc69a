# The city with every frame remote

## Problem

[The connected city](full-city.md) kept three quarters of its frames on loopback. A study of 5,000 players with a crowd of 1,500, on 42 virtual
machines of four cores, moved every frame onto the network. We did not repeat these runs of the released builds:

| Build | Remote frames | Freeze p99, ms | Frozen handovers | Missed | Pose age p50 / p99, ms | Predicted | Worst host's stolen CPU time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 25d9a97 | 18% | 0 | 2 of 1,482 | 0.03% | 36 / 136 | 27% | 23% |
| 25d9a97 | 18% | 0 | 15 of 1,527 | 0.05% | 36 / 136 | 28% | 36% |
| 25d9a97 | 100% | 0 | 11 of 1,478 | 0.08% | 69 / 136 | 94% | 27% |
| 25d9a97 | 100% | 350 | 274 of 1,735 | 0.49% | 69 / 169 | 95% | 56% |
| fff7454 | 100% | 233 | 57 of 1,492 | 1.53% | 69 / 286 | 95% | 55% |
| fff7454 | 100% | 250 | 226 of 1,532 | 0.45% | 69 / 152 | 93% | 40% |

## Questions that need several machines

One machine has no network between its hosts, and its processes do not stall independently.

1. With evacuation, hedged recovery and second renderings, does that crowd keep a p99 freeze of 0 and the guards for real conditions, three
   times in a row? If not, which stage is late? At about 300 sessions or players for four cores, that takes 40 machines.

## Placement

The study made frames remote by giving `edge` hosts a weight that covered all servers. The host list now has the role `player`, and `edge` hosts
share all servers if there is no `district` host. Each pair of hosts costs up to 500 bundles per second each way, so a cohort is also offered the
hosts that already hold players of its servers' hosts.
