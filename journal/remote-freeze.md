# The freeze with every frame remote

## Questions that need several machines

One machine has no network between its hosts, and its processes do not lose CPU time independently.

1. Do the scripts work? Four small machines answer that.
2. With 10,000 players on 63 machines of six cores, which handovers freeze, and how does that compare with a trivial service on the same hosts? The builds alternate with release 0.6.0, before, during and after the changes.
3. What are the freeze and the time budget of the city of 40,000, in a rush hour and with the event and faults? At the same density, that takes about 250 machines.

## The earlier study

A study of 0.6.0 on 63 such machines found that long stalls of a CPU are rare, which corrects [the time budget](time-budget.md): hosts become half as fast for seconds, in short slices. In its four runs without changes or idle loops, 19 to 22% of the handovers froze, with a p99 of
217 to 600 ms, where a trivial service would have frozen in 2.4 to 4.8%. Evacuations were 40 to 70% of the frozen handovers, and without second renderings 4 to 14% froze. We repeated only its unchanged runs, on machines that were better.

The *trivial service* is that study's model. A probe records each CPU's stalls and each path's one-way delays during the run, and replays the windows of the `closer_site` handovers for a service without CPU time and with 110 ms of playout delay.
It includes the stalls of the players' hosts, and the delays that the product's own traffic causes.

## 10,000 players

Three sets of 63 machines, with the runs in their order. Percentages in parentheses include the stalls of the players' hosts; the first build and 0.6.0 have only those.

| Set | Build, seed | Freeze p99, ms | Frozen, % | Of `closer_site` | Of `source_slow` | Trivial, % | Missed, % | Ungated | Overdue, % | Tap p99, ms | Bytes | Sessions per core | Edges' stolen %, median / worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | da5d9107, 8611 | 0 | (0.77) | 32 of 4,028 | 0 of 0 | 0.12 | (0.092) | 58 | 3.1 | 149 | 1,128 | 360 | 12 / 38 |
| 1 | 0.6.0, 8611 | 100 | (5.5) | 80 of 4,217 | 154 of 194 | 1.0 | (0.24) | 354 | 8.1 | 154 | 1,109 | 393 | 8 / 50 |
| 2 | 4e369ef3, 8611 | 0 | 0.93 (1.6) | 21 of 3,671 | 15 of 48 | 0.03 | 0.030 (0.072) | 2 | 1.2 | 149 | 1,010 | 313 | 2 / 42 |
| 2 | 0.6.0, 8611 | 0 | (0.13) | 5 of 3,774 | 0 of 0 | 0 | (0.057) | 170 | 2.0 | 149 | 1,010 | 317 | 2 / 24 |
| 2 | 4e369ef3, 8611 | 17 | 1.5 (3.0) | 35 of 3,821 | 22 of 60 | 0.16 | 0.079 (0.13) | 0 | 7.7 | 164 | 1,009 | 333 | 2 / 44 |
| 3 | 0.6.0, 9611 | 67 | (5.1) | 206 of 4,301 | 24 of 73 | 3.0 | (0.12) | 68 | 8.1 | 169 | 1,149 | 364 | 8 / 48 |
| 3 | 7b1b874a, 9611 | 167 | 4.9 (6.8) | 84 of 4,138 | 72 of 79 | 2.1 | 0.10 (0.16) | 46 | 0 | 161 | 959 | 404 | 10 / 39 |
| 3 | 7b1b874a, 9612 | 33 | 2.9 (5.5) | 86 of 3,788 | 30 of 92 | 0.92 | 0.11 (0.23) | 0 | 0.5 | 284 | 1,065 | 394 | 7 / 57 |
| 3 | 7b1b874a, 9613 | 50 | 2.5 (7.0) | 53 of 4,471 | 65 of 129 | 1.4 | 0.080 (0.19) | 0 | 5.1 | 164 | 1,043 | 403 | 7 / 61 |
| 3 | 0.6.0, 9613 | 150 | (7.2) | 237 of 4,399 | 95 of 153 | 2.6 | (0.47) | 29 | 5.6 | 423 | 1,166 | 362 | 15 / 63 |

Set 2 lacks two of its 27 hosts of players, whose results exceeded the size of one transfer, so its bytes are too high and its sessions per core too low. Its build also subtracted more of the players' stalls than the final one.

- **No gain in the freeze is shown.** In set 3, the new build froze 1.8 to 3.2 times as often as the trivial service, and 3.2 to 6.0 times with the players' stalls, against 1.7 and 2.8 times for 0.6.0. The aim was 1.5.
  The hosts vary more between two runs than the builds do.
- **Traffic and cost fell:** 12% fewer bytes, 10% more sessions per core, and 0 to 46 ungated switches against 29 to 354.
- No build was run with only one change. Each change's own gain on one machine is in its journal entry.

## The city

All four runs have commit 366c1645 and one set of 252 machines. `run` needs 12 to 21 s to get ready at this size, and we had allowed 6 and 16. So the first two runs began before their nodes were ready, and we repeated both.
The first also had joins of up to 120 s and unacknowledged inputs, which we did not trace.

| Scenario | Freeze p99, ms | Frozen, % | Missed, % | Ungated | Overdue, % | Tap p99, ms | Other broken promises |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Rush hour, late start | 300 (333) | 16.5 (19.9) | 0.61 | 1,166 | 15.3 | 539 | `history`, `inputs`, `recovery` |
| Event and faults, late start | 233 (383) | 12.1 (15.3) | 0.30 | 2,205 | 8.6 | 1,065 | `history`, `recovery` |
| Rush hour | 200 (267) | 10.3 (13.7) | 0.23 | 161 | 6.3 | 208 | `history`, `recovery` |
| Event and faults | 167 (233) | 10.4 (14.6) | 0.29 | 2,070 | 9.3 | 1,548 | `history`, `recovery` |

In the last two, load generators that lost 59 to 65% of their CPU time suspended players, and the longest gaps were `client_late`. We did not check that all 107 and 43 gaps of over 2 s were on such hosts. The city ran without the probe.
All runs together took 510 core-hours, of which the late start wasted about 130.

## What stands in the way

- **One host is more than the promise allows.** Each of 28 hosts has about 4% of the handovers, and the promise allows 1%. In set 2, one host that lost over 40% of its time had 23 of 36 and 51 of 59 frozen handovers.
  Even the trivial service broke the promise in four of set 3's five runs.
- **Leaving such a host is a handover in its worst seconds.** Evacuations were 2 to 3% of set 3's handovers, and 26 to 55% of the frozen ones. [Leaving earlier, and a standby twin](degrading-hosts.md), win only if the host keeps degrading.
- **The playout delay cannot grow.** The median tap takes 141 ms of the guard's 150, and 92% of the city's frames are predicted.
- **The load generator still shows.** `client_late` has a third of the city's missed refreshes, since only unbroken stalls are subtracted.
