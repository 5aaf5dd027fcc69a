# Where the time goes in the city of 40,000

The main job is a stream of requests, so its times are latencies, and its limit is what the links, the tick and the refresh alone would cost.

## Method

`benchmarks/city_scenarios.py` wrote the rush hour: Melbourne's 300 sites and trams, 689 servers, six voters, twelve learners, 277 handovers per second, and 60 s
with 20 s of warm-up. It ran on 256 virtual machines of six AMD EPYC cores with equal weights: 18 for logic nodes, 130 for edges and 108 for players. Every frame crossed
the network, through the relay and user-space tunnels. `sample_host.py` read each host's kernel counters and metrics, and `time_table.py` printed the tables.

The limits add mean times: 5 ms of emulated radio, 4.5 ms of emulated backhaul, 1 ms for each hop between machines, half a tick until the seal, one round trip
for the commit, half a refresh, and the device's 2 ms. A pose needs one whole refresh, and a handover needs its attach and the gate's six frames. The
limit of a frame is the sum of its stages in a loop without sleeps, from [the study of the edge](edge-speed.md), which we did not repeat.

## Before: e6bce1fe, seed 501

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

**The machines mostly wait, and the misses are a long tail.** The last hosts were last because they were slower, not because they had more work: they were at most a third busy, like the median, and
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

## After: ef0c3495, seed 501

Players now [leave starved servers](starved-servers.md), and an edge waits for a late input. This is the better of two runs, on another and worse set of machines: 233 with weights, whose median lost 13% of its CPU time.
[All runs](remote-city.md#the-city-on-the-final-code) include the earlier build on that set, whose better run is the last column. 1,681 of 13,518 handovers froze, and 0.50% of the refreshes were missed.

| Request, ms | Limit | Median | Median / limit | p90 | p99 | Slowest | e6bce1fe: median, p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Join to first frame | 44 | 123 | 2.8 | 226 | 359 | 915 | 125, 309 |
| Input to acknowledgement | 33 | 62 | 1.9 | 85 | 153 | 2,167 | 68, 273 |
| Tap to display | 44 | 137 | 3.1 | 148 | 212 | 2,496 | 141, 377 |
| Pose to display | 19 | 86 | 4.5 | 136 | 136 | 1,686 | 136, 152 |
| Handover request to switch | 133 | 529 | 4.0 | 576 | 878 | 2,172 | 533, 913 |
| Handover freeze | 0 | 0 | | 17 | 200 | 750 | 0, 183 |
| Seal to commit | 2 | 3.2 | 1.6 | | 5.3 | 20 | 3.7, 43 |
| Edge CPU time per displayed frame, mean µs | 11.6 | 56.4 | 4.9 | | | | 55.8 |

| Hosts | Phase | Half of the hosts | 90% | Last |
| --- | --- | --- | --- | --- |
| logic | Launch to ready, s | 2.77 | 2.99 | 3.05 |
| edge | Launch to ready, s | 3.07 | 3.82 | 4.59 |
| edge | Request to the twin's first frame, mean ms | 274 | 290 | 315 |
| edge | Request to switch, mean ms | 534 | 567 | 619 |
| edge | Longest wait in the relay, ms | 24.3 | 71.2 | 159 |
| edge | Missed refreshes, % | 0.128 | 1.17 | 21 |
| player | Missed refreshes, % | 0.219 | 0.928 | 17 |

| Hosts, % of their cores | Computing | System calls | Relay | Other programs and interrupts | Disk wait | Stolen | Idle | Threads waiting for a core | Missed refreshes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| logic, first 18 | 5.3 | 2.6 | 0.1 | 10.8 | 0.3 | 7.3 | 73.6 | 1.8 | 0 |
| edge, first 97 | 12 | 8.7 | 8.3 | 13.7 | 0 | 18.8 | 38.5 | 18.5 | 182,266 |
| edge, last 10 | 8.9 | 7.7 | 6.8 | 6.6 | 0 | 30.2 | 39.8 | 16.5 | 287,852 |
| player, first 98 | 13.4 | 3.4 | 0.1 | 13.4 | 0 | 13.5 | 56.2 | 2.2 | 224,114 |
| player, last 10 | 14.3 | 4 | 0.1 | 11.7 | 0 | 28.1 | 41.8 | 4 | 246,004 |

| Host | Missed, % | Main cause | Frames | Busy, % | Stolen, % | In its worst second |
| --- | --- | --- | --- | --- | --- | --- |
| edge, rank 54 | 0.0834 | client_late | 1,372,438 | 42.7 | 13.4 | 23.9 |
| edge, rank 105 | 6.48 | client_late | 716,215 | 18.5 | 10.5 | 43.8 |
| edge, rank 106 | 5.75 | edge_late | 848,976 | 30 | 45.2 | 67.1 |
| edge, rank 107 | 21 | edge_late | 216,610 | 18.2 | 58.1 | 70.9 |
| player, rank 55 | 0.25 | edge_late | 773,538 | 28.2 | 5.03 | 20.6 |
| player, rank 106 | 1.52 | client_late | 976,453 | 32.1 | 7.74 | 55.2 |
| player, rank 107 | 2.11 | client_late | 868,254 | 27.4 | 47.1 | 65 |
| player, rank 108 | 17 | client_late | 677,640 | 22.7 | 57.9 | 70.7 |

## With a true test bed: 366c1645, seed 9503

The rush hour of 120 s, on 252 machines with equal weights, whose median lost 13% of its CPU time. 3,352 of 32,389 handovers froze, and 0.23% of the refreshes were missed.
[Another entry](remote-freeze.md) has all these runs, and corrects the conclusion at the end of this one.

| Request, ms | Limit | Median | Median / limit | p90 | p99 | Slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Join to first frame | 44 | 134 | 3.0 | 245 | 432 | 2,779 |
| Input to acknowledgement | 33 | 62 | 1.9 | 95 | 180 | 3,716 |
| Tap to display | 44 | 141 | 3.2 | 149 | 208 | 1,366 |
| Pose to display | 19 | 136 | 7.2 | 136 | 186 | 1,502 |
| Handover request to switch | 133 | 540 | 4.1 | 627 | 1,068 | 2,762 |
| Handover freeze | 0 | 0 | | 17 | 200 | 2,217 |
| Edge CPU time per displayed frame, mean µs | 11.6 | 51.1 | 4.4 | | | |

| Hosts | Phase | Half of the hosts | 90% | Last |
| --- | --- | --- | --- | --- |
| logic | Launch to ready, s | 12.1 | 12.3 | 12.3 |
| edge | Launch to ready, s | 12.1 | 12.5 | 12.7 |
| logic | Seal to commit, mean ms | 6.74 | 6.74 | 6.74 |
| edge | Request to the twin's first frame, mean ms | 278 | 297 | 314 |
| edge | Request to switch, mean ms | 560 | 581 | 748 |
| edge | Longest wait in the relay, ms | 26.2 | 54.3 | 225 |
| edge | Missed refreshes, % | 0.0945 | 0.748 | 3.11 |
| player | Missed refreshes, % | 0.11 | 0.535 | 5.8 |

| Hosts, % of their cores | Computing | System calls | Relay | Other programs and interrupts | Disk wait | Stolen | Idle | Threads waiting for a core | Missed refreshes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| logic, first 18 | 5.9 | 3 | 0.1 | 12.8 | 0.8 | 13.9 | 63.6 | 2.8 | 0 |
| edge, first 114 | 8.8 | 7.2 | 5 | 9.4 | 0 | 18.5 | 51 | 8.5 | 297,895 |
| edge, last 12 | 7.6 | 7 | 4.4 | 4.2 | 0 | 19.1 | 57.6 | 7.2 | 250,037 |
| player, first 98 | 13.3 | 2.8 | 0.7 | 11.2 | 0 | 14 | 57.9 | 5.5 | 271,786 |
| player, last 10 | 13.7 | 3.5 | 0.8 | 9.8 | 0 | 27.8 | 44.5 | 10.6 | 276,146 |

| Host | Missed, % | Main cause | Frames | Busy, % | Stolen, % | In its worst second |
| --- | --- | --- | --- | --- | --- | --- |
| edge, rank 64 | 0.0883 | client_late | 2,179,685 | 21.5 | 11.5 | 47.7 |
| edge, rank 124 | 1.05 | client_late | 1,987,325 | 25.7 | 28.6 | 69.8 |
| edge, rank 125 | 2.36 | edge_late | 1,023,406 | 11.6 | 14.1 | 81.7 |
| edge, rank 126 | 2.57 | edge_late | 1,566,354 | 24 | 20.5 | 74.2 |
| player, rank 55 | 0.118 | edge_late | 2,136,894 | 30.8 | 47.9 | 58.6 |
| player, rank 106 | 1.24 | client_late | 2,215,217 | 26.4 | 32.3 | 67.3 |
| player, rank 107 | 1.4 | client_late | 2,122,187 | 28.2 | 37.9 | 77 |
| player, rank 108 | 5.8 | client_late | 1,997,945 | 19.1 | 65 | 76.2 |

The hosts still mostly wait, and the last ones are last because the hypervisor takes 65 to 82% of their worst second. The worst 13 of 126 edge hosts have 1,937 of the frozen handovers.
The relay and the tunnel take 14% of an edge host instead of 22%. Most of the time to readiness passes before `run` starts its first node; we did not profile that.

## What stood in the way at ef0c3495

Only the log is within twice its limit. [The logic tier's own tables](logic-tier-profile.md) cover the larger loads.

- **A session has one server, and its frame one thread.** A stall of that virtual CPU beyond the playout delay of about 110 ms is a freeze, and the delay cannot grow without breaking the guard on taps. In the first run, no handover froze
  through a late edge on the 92 hosts that lost under 10%. Moving the work comes too late for the handover that moves it. What remains is to repeat it: keep a twin running on a second host while the source stalls, and display
  whichever frame arrives. That would double those sessions' cost and bytes, and was not built.
- **The tunnel, the relay and system calls** take 31% of an edge host's cores, against 12% for computing. The first two belong to the test bed.
- **Hosts of players stall too.** They had half of the frozen handovers in the first run, and a quarter in the second.
