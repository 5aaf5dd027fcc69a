# Figures of the first release

These are of release 0.1.0, with the `tile` codec, no playout controller and a freeze window that started at the request.
They have not been repeated.

## Strategies

The comparison strategies, on seed 1:

| `run --strategy` | Freeze p99 | Flicker p99 | Request to switch, p50 | Edge CPU |
| --- | --- | --- | --- | --- |
| `gated` | 0 | 0.33 | 423 ms | 199 s |
| `ungated` | 0 | 4.63 | 273 ms | 214 s, beside another run |
| `reconnect` | 67 ms | 34.6 | 73 ms | 207 s |

## The most players on one machine

Rush hour for 25 to 30 s on 32 cores, load generator included, with three runs each:

| Players | Freeze p99 / p99.9 | Missed refreshes | Sessions per edge core | Guards |
| --- | --- | --- | --- | --- |
| 5,000 | 0 / 0 | At most 0.0001% | 489 to 535 | All pass |
| 7,000 | Over 1 s | 54% to 61% | | **Fail** |
| 10,000, with `poll_interval_ms = 8` | Over 3 s | 68% to 83% | | **Fail** |

The limit is CPU. An edge frame and its simulated player take 57 µs together, and more as the machine fills, so 10,000
players would need at least 34 cores for that alone. Once the load generator falls behind, nearly every frame is late.

## The city on separate machines

```sh
twinrender scenario generate crowd-event --players 40000 --event-players 5000 --duration 125 --suburbs 64 \
  --logic-voters 5 --logic-learners 10 --seed 1 --output city
twinrender run city/scenario.toml --hosts hosts.csv --host NAME --keys keys --start-unix-s START --relay --output out
twinrender report city/scenario.toml --output merged results/*
```

The second command runs on [every host](../docs/running.md#several-hosts). 76 machines of 8 cores held the 300 edges, each
district with its own simulated players, and 15 more held one logic node each. We left out the machines from which their
hosts stole the most CPU time. The network carried only about 100 streams per machine, so the city consists of
suburbs that no tram leaves: **nearly all handovers are between edges on one machine**, and the log, the feeds and the
event's streams cross the network. These runs precede log relays, overload control and snapshots in parts.
In one connected city on 173 machines, release 0.1.0 had a p99 freeze of 50 ms in [two runs](full-city.md#one-connected-city).

| Seed | Handovers per second | Freeze p99 / p99.9 | Missed refreshes | Predicted frames | Tap latency p99 | Pose age p99 | Recoveries |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 510 | **17** / 83 ms | 0.041% | 0.49% | 114 ms | 49 ms | **1** |
| 2 | 508 | 0 / 33 ms | 0.006% | 0.07% | 108 ms | 40 ms | 0 |
| 3 | 511 | 0 / 50 ms | 0.017% | 0.34% | 109 ms | 40 ms | **4** |

The other guards passed. Most misses came from two or three machines that stalled or whose tunnel was full. An earlier
group of machines gave a p99 of 0, 67 and 17 ms; [the journal](full-city.md) lists every run.

With 10 edges killed, one district cut off from the logic tier for 6 s, and the leader's power cut twice, every promise
held: p99 freeze 0, and 1,545 recoveries of at most 1.08 s. The slow ones are those of the district.

At 100,000 players on 750 sites, the logic tier collapsed when the event of 15,000 began. That build's leader had to send
1.5 Gbit/s, about three times what its network carried. The current one sends [254 Mbit/s](#the-logic-tier-alone), and has
not been run at this size on separate machines.

## Faults and operations at 2,000 players

| Run | Placement | Result |
| --- | --- | --- |
| 20 leader kills | 4 suburbs on 4 machines, voters on a fifth | Freeze p99.9 0, 0.0001% missed |
| 20 leader pauses | One machine | Freeze p99.9 0, 0.0001% missed |
| Each voter partitioned, two power losses of one voter, and one of all logic nodes with unsynced writes dropped | 4 suburbs on 4 machines; 3 voters and 2 learners on 5 | Every promise held, freeze p99.9 0; frames resumed with the tier |
| Rolling restart of 16 edges and 3 voters | 4 suburbs on 4 machines, voters on a fifth | Freeze p99.9 0, no session lost |
| Drain of a site with 534 of 1,000 players | One machine, voters on another | 528 handovers, no missed refresh |

A leader failure predicts about 8 frames per player and delays taps by up to 0.3 s. Two earlier runs of the kills and the
pauses each had one overloaded machine, and a p99 freeze of 50 and 17 ms.

## The logic tier alone

`twinrender benchmark logic --duration 40 --load N --learners L --edges E --threads T`
([method](../docs/feed.md#benchmarking-the-logic-tier)), with **synthetic edges** and 5 voters. All nodes and the driver shared
**10 cores** and one disk of a busy 32-core machine. One run each; none had an election. Commit latency includes the
start-up. T is 3, or 2 under a cap.

| Load | Edges, learners | Inputs/s offered, applied | Deferred share | Commit p50 / p99 | Seal to edge p50 / p99 | Leader | Busiest feed node | Feed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 300, none | 155,000, all | 0 | 2.1 / 5.0 ms | 6 / 11 ms | 0.30 cores | 0.48 cores | 46 MB/s |
| 2.5 | 300, 3 | 387,000, all | 0 | 2.9 / 7.5 ms | 16 / 58 ms | 0.61 cores | 0.87 cores | 85 MB/s |
| 2.5 | 750, 5 | 388,000, 382,000 | **0.92** | 5.0 / 73 ms | 35 / 184 ms | 0.58 cores | 0.80 cores | 49 MB/s |
| 5 | 300, 3 | 774,000, 673,000 | 0.99 | 5.2 / 56 ms | 36 / 211 ms | 0.84 cores | 0.98 cores | 32 MB/s |
| 10 | 300, 3 | 1,549,000, 616,000 | 1.00 | 5.8 / 79 ms | 32 / 262 ms | 0.80 cores | 0.93 cores | 23 MB/s |

The single log ends at 600,000 to 700,000 inputs per second, where the one thread that applies it and feeds 100 edges is
saturated. Beyond that, inputs [wait](../docs/feed.md#overload) and edges still get 59 to 60 updates per second. Only load 1
delivers 99% of the updates within 20 ms. With 750 edges the 10 cores did not suffice, for the driver either.

At load 2.5 with 100 edges, and each node's egress capped by `scripts/limit-logic-egress.sh`:

| Cap | Learners | Inputs/s applied | Deferred share | Commit p50 / p99 | Seal to edge p50 / p99 | Leader's egress | Busiest follower's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 500 Mbit/s | 4 | All | 0 | 7.0 / 28 ms | 22 / 60 ms | 254 Mbit/s | 63 Mbit/s |
| 500 Mbit/s | 10 | **355,000** | **0.99** | 13 / 57 ms | 38 / 307 ms | 234 Mbit/s | 283 Mbit/s |
| 200 Mbit/s | 4 | 283,000 | 1.00 | 15 / 83 ms | 34 / 130 ms | 188 Mbit/s | 56 Mbit/s |

No node's mean egress reaches the cap with 10 learners. The likely limit there is 15 nodes that apply each tick at the
same moment on 10 cores.

## Growth

| Players | Sessions per edge core | Peak edge memory per player, with 17 MB per process deducted |
| --- | --- | --- |
| 1,000 | 595 | 74 KB |
| 6,000 | 528 | 84 KB |
| 40,000 | 575 to 600 | 87 KB |

A twin starts from a snapshot of bounded size and the last 2 s of poses, whatever the session's age. In a 30-minute run
with 400 players whose sessions last 60 s on average (`--churn 60`), the edges held 113 MB and the logic nodes 190 MB
from the fifth minute to the last, and the data directories 145 MB throughout. That run shared its cores with other work,
and missed the freeze limit.
