# Where the time goes in the city of 40,000

The main job is a stream of requests, so its times are latencies, and its limit is what the links, the tick and the refresh alone would cost.

## Method

`benchmarks/city_scenarios.py` wrote the rush hour: Melbourne's 300 sites and trams, 689 servers, six voters, twelve learners, 277 handovers per second, and 60 s
with 20 s of warm-up. It ran on 256 virtual machines of six AMD EPYC cores with equal weights: 18 for logic nodes, 130 for edges and 108 for players. Every frame crossed
the network, through the relay and user-space tunnels. `sample_host.py` read each host's kernel counters and metrics, and `time_table.py` printed the tables.

The limits add mean times: 5 ms of emulated radio, 4.5 ms of emulated backhaul, 1 ms for each hop between machines, half a tick until the seal, one round trip
for the commit, half a refresh, and the device's 2 ms. A pose needs one whole refresh, and a handover needs its attach and the gate's six frames. The
limit of a frame is the sum of its stages in a loop without sleeps, from [the study of the edge](edge-speed.md), which we did not repeat.

## Before this round's last changes: e6bce1fe, seed 501

The run broke the freeze promise, and kept the others. 369 of 11,126 handovers froze, and 0.33% of the refreshes were missed.

| Request, ms | Limit | Median | Median / limit | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Join to first frame | 44 | 112 | 2.5 | 149 | 331 | 885 |
| Input to acknowledgement | 33 | 59 | 1.8 | 78 | 143 | 1,308 |
| Tap to display | 44 | 133 | 3.0 | 147 | 209 | 1,408 |
| Pose to display | 19 | 52 | 2.7 | 136 | 136 | 1,236 |
| Handover request to switch | 133 | 530 | 4.0 | 567 | 697 | 1,997 |
| Handover freeze | 0 | 0 | | 0 | 67 | 800 |
| Seal to commit | 2 | 3.7 | 1.8 | | 9.7 | 26 |
| Edge CPU time per displayed frame, mean µs | 11.6 | 48.8 | 4.2 | | | |

| Hosts | Phase | Half of the hosts | 90% | Last |
| --- | --- | --- | --- | --- |
| logic | Launch to ready, s | 3.05 | 3.26 | 3.26 |
| edge | Launch to ready, s | 3.35 | 3.6 | 3.73 |
| edge | Request to the twin's first frame, mean ms | 266 | 280 | 401 |
| edge | Request to switch, mean ms | 529 | 546 | 697 |
| edge | Longest wait in the relay, ms | 10.9 | 39.1 | 163 |
| edge | Missed refreshes, % | 0.0474 | 0.722 | 11.2 |
| player | Missed refreshes, % | 0.0722 | 0.95 | 3.65 |

| Hosts, % of their cores | Computing | System calls | Relay | Other programs and interrupts | Disk wait | Stolen | Idle | Threads waiting for a core | Missed refreshes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| logic, first 18 | 5.6 | 2.9 | 0.1 | 12.3 | 0.3 | 6 | 72.9 | 1.7 | 0 |
| edge, first 117 | 7.3 | 7.1 | 6.9 | 13.9 | 0 | 8 | 56.9 | 3.5 | 80,324 |
| edge, last 13 | 7.1 | 7.4 | 6.6 | 6.1 | 0 | 30.1 | 42.7 | 12.2 | 230,961 |
| player, first 98 | 12 | 3.2 | 0.1 | 13.6 | 0 | 9.9 | 61.2 | 2 | 128,395 |
| player, last 10 | 11.9 | 3.9 | 0.1 | 13.4 | 0 | 25.5 | 45.2 | 4 | 182,890 |

| Host | Missed, % | Main cause | Frames | Busy, % | Stolen, % | In its worst second |
| --- | --- | --- | --- | --- | --- | --- |
| edge, rank 66 | 0.05 | network | 755,409 | 35.1 | 2.11 | 9.9 |
| edge, rank 128 | 4.3 | edge_late | 482,248 | 24 | 53.2 | 69.7 |
| edge, rank 129 | 11.2 | edge_late | 324,191 | 17.7 | 56.9 | 77.4 |
| edge, rank 130 | 8.26 | edge_late | 622,250 | 28.6 | 51.6 | 64.5 |
| player, rank 55 | 0.0715 | network | 879,907 | 26.7 | 9.86 | 36.2 |
| player, rank 106 | 3.04 | client_late | 870,736 | 29 | 37.7 | 63.2 |
| player, rank 107 | 3.28 | client_late | 870,439 | 30.9 | 51.1 | 69.8 |
| player, rank 108 | 3.65 | network | 817,604 | 28.1 | 20.2 | 65.6 |

*First* and *last* order the hosts by their missed refreshes, and each miss appears once for its edge and once for its player. *System calls* and the relay are the sending and
receiving, and *other programs* are mostly the tunnel. An idle edge waits for its next poll, 4 ms later. Threads that wait for a core are not a part of the 100%.

**The machines mostly wait, and the misses are a long tail.** The last hosts were last because they were slower, not because they had more work: they were less busy than the median, and
the hypervisor took 20 to 57% of their time. By stolen time:

| Stolen | Edge hosts | Their missed refreshes | Their frozen handovers | Of those, with a late edge | Player hosts | Their missed refreshes |
| --- | --- | --- | --- | --- | --- | --- |
| Under 5% | 62 | 0.09% | 102 of 5,808 | 0 | 49 | 0.15% |
| 5 to 10% | 30 | 0.20% | 21 of 2,394 | 0 | 20 | 0.24% |
| 10 to 20% | 17 | 0.22% | 16 of 1,048 | 6 | 21 | 0.46% |
| 20 to 30% | 10 | 0.34% | 31 of 1,017 | 19 | 5 | 0.45% |
| Over 30% | 11 | 2.8% | 199 of 859 | 151 | 13 | 0.90% |

- **The slow edges' work must move.** Only 74 handovers left a slow source, and the slow servers kept taking arrivals.
- Half of the frozen handovers have the cause `client_late` or `network`, mostly on slow hosts of players. No edge can help those; a real device does not share its host.
- The median latencies are three times their limits because of the tail: clients add playout delay against it. That delay also makes 46% more frames, as second renderings, so a rendered frame costs 33 µs.
- Half of a handover's time is the twin's [twelve live ticks](twin-warm-up.md) and its attach. Players do not see it.

Two more runs on these machines, with weights and with faults, never started: we had fixed their start times before a file transfer that took longer. That wasted 120 core-hours.
