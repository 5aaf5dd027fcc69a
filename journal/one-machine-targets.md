# The targets on one machine

These runs compare release 0.6.0 (75fdc12e) with two builds before 0.7.0, with default settings. **All three targets were missed.**

| Target | Result | Verdict |
| --- | --- | --- |
| The crowd of 1,500 among 5,000 players has a p99 freeze of 0, and misses under 1% of its refreshes with stolen time | 6.9 to 10.9 s, and 22 to 40% | **Missed**, and no better than 0.6.0 |
| On a quiet machine, 610 sessions per edge core, and pose age and tap latency no worse | 485 against 560 in the only quiet pair. Pose age 36 ms for both, tap latency 95 against 94 ms. | **Missed**, and possibly a regression |
| A slowed host passes five seeds in a row without a frozen handover, with one worker per edge and with two | None of ten runs passed. One had no frozen handover. | **Missed**, though better than 0.6.0 without the hypervisor's stolen time |

## Method

Each of two series had a fresh virtual machine with 32 AMD EPYC cores on a shared host: one for the crowd, and one for the rest. Both commits were built with `scripts/build.sh`.
They alternated, 0.6.0 first, with a new seed per pair and no warm-up runs. The tables have every run, in its order. None was repeated.
*Stolen* is the hypervisor's share in `/proc/stat` during the run. The other figures of the first two tables are from `report.json`.

```sh
twinrender scenario generate crowd-event --players 5000 --event-players 1500 --logic-voters 6 \
  --players-per-server 90 --seed SEED --output crowd
twinrender scenario generate rush-hour --players 2000 --duration 30 --seed SEED --output rush-hour
head -1 /proc/stat; twinrender run crowd/scenario.toml --output result; head -1 /proc/stat  # or rush-hour
```

The new builds also report `freeze_with_host_stalls_p99_ms` and `missed_refreshes_with_host_stalls_percent`. Both equalled the plain figures in the crowd, and so did the second in the rush hour,
where the first was not recorded. So no [stall of the load generator's host](load-generator-stalls.md) was subtracted, even at 49% stolen time.

## The crowd

| Seed | Build | Stolen, % | Freeze p99, ms | Frozen handovers | Missed, % | Tap p99, ms | Pose age p99, ms | Ungated switches | Sessions per edge core | Load generator's lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8713 | 0.6.0 | 5.7 | 7,650 | 2,389 of 3,351 | 36.3 | 5,270 | 336 | 2,458 | 212 | 344 |
| 8713 | 91d37a60 | 7.9 | 7,700 | 1,538 of 3,341 | 35.8 | 10,513 | 619 | 2,651 | 224 | 500 |
| 8714 | 0.6.0 | 1.0 | 2,683 | 1,471 of 3,588 | 9.6 | 688 | 336 | 136 | 308 | 206 |
| 8714 | 91d37a60 | 5.2 | 10,862 | 1,535 of 2,895 | 39.7 | 16,432 | 619 | 3,599 | 207 | 478 |
| 8715 | 0.6.0 | 6.2 | 10,117 | 2,256 of 3,206 | 37.0 | 5,976 | 345 | 2,571 | 230 | 307 |
| 8715 | 91d37a60 | 7.6 | 10,667 | 1,503 of 2,929 | 40.3 | 7,800 | 619 | 2,601 | 221 | 497 |
| 8716 | 0.6.0 | 4.1 | 8,617 | 2,390 of 3,412 | 35.9 | 6,522 | 336 | 2,910 | 220 | 260 |
| 8716 | 91d37a60 | 6.7 | 10,439 | 1,478 of 2,892 | 40.2 | 11,602 | 619 | 3,387 | 210 | 502 |
| 8717 | 0.6.0 | 2.1 | 4,567 | 2,195 of 3,989 | 16.0 | 1,577 | 336 | 978 | 263 | 245 |
| 8717 | 91d37a60 | 10.2 | 6,926 | 539 of 3,306 | 21.9 | 5,980 | 536 | 1,906 | 330 | 999 |

All ten runs collapsed, and also broke the checks of inputs, recovery and history. In each, the load generator was overloaded and suspended players, and 90 to 99% of the missed refreshes were `client_late`.
That agrees with [the study of saturation](saturation.md#the-crowd). The cores were 19 to 24% idle over a whole run, including its start and end.

The new build froze fewer handovers in proportion, except with seed 8714. Its freeze, tap latency, pose age and lag were worse in every pair. It also had more stolen time in every pair,
and these runs do not show whether that is chance or caused by the build.

## The rush hour of 2,000 players

The machine was quiet for only four runs.

| Seed | Build | Stolen, % | Sessions per edge core | Freeze p99, ms | Frozen handovers | Missed, % | Predicted, % | Pose age p99, ms | Tap p99, ms | Bytes per frame | Load generator's lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 0.6.0 | 0.1 | 560 | 0 | 0 of 700 | 0.001 | 0.038 | 36 | 94 | 859 | 1.2 |
| 11 | 6e047b3f | 0.8 | 485 | 0 | 0 of 696 | 0.001 | 0 | 36 | 95 | 848 | 1.3 |
| 12 | 0.6.0 | 0.2 | 575 | 0 | 0 of 746 | 0.001 | 0 | 36 | 94 | 866 | 1.1 |
| 12 | 6e047b3f | 48.6 | 264 | 8,283 | 1,012 of 1,226 | 24.8 | 99.6 | 619 | 3,446 | 1,636 | 479 |
| 13 | 0.6.0 | 37.6 | 332 | 100 | 104 of 866 | 1.55 | 100 | 186 | 349 | 910 | 138 |
| 13 | 6e047b3f | 44.5 | 308 | 2,300 | 723 of 1,131 | 8.16 | 99.8 | 586 | 1,135 | 1,098 | 351 |
| 14 | 0.6.0 | 32.7 | 333 | 100 | 50 of 958 | 0.13 | 75.9 | 136 | 165 | 988 | 55 |
| 14 | 6e047b3f | 35.9 | 359 | 717 | 97 of 757 | 1.16 | 96.5 | 452 | 706 | 921 | 208 |
| 15 | 0.6.0 | 41.5 | 326 | 200 | 300 of 992 | 1.26 | 99.4 | 186 | 303 | 914 | 153 |
| 15 | 6e047b3f | 4.5 | 456 | 0 | 0 of 731 | 0.001 | 0.001 | 36 | 96 | 856 | 1.5 |

- The four quiet runs kept every promise and guard. Neither build reached 610 sessions. The new one served 13% fewer in the only quiet pair, which is too few runs to size a regression.
- **With a third or more of the time stolen, the new build did worse.** At 36% it had a freeze of 717 ms and a tap latency of 706 ms; 0.6.0 had at most 200 and 349 ms at 33 to 42%. The cause was not traced.

A third machine had no stolen time. With seeds 921 to 923, 0.6.0 served 571, 543 and 557 sessions per edge core, and 4b3380ff 546, 525 and 536, so the regression is 4%. All six runs had a p99 freeze of 0 and a pose age
of 36 ms. The tap p99 was 93 to 94 ms against 95.

## A slowed host

A rush hour of 20 s with one voter runs on four [loopback hosts](../docs/running.md#several-hosts), pinned to five cores with `taskset`: one for logic, two for edges and one for players.
From 5 to 15 s, a `SCHED_FIFO` process takes a share of one edge host's cores in slices of 1 to 10 ms. The seed determines only the slices. Figures count from the start of that theft,
and a run passes with at most 0.05% missed refreshes. The driver is not in the repository. [`[[host_slowdowns]]`](../docs/scenarios.md#links) gives a scenario similar slices, but was not used here.

| Set-up | Options of `scenario generate rush-hour --duration 20 --logic-voters 1` | Slowed host | Theft |
| --- | --- | --- | --- |
| One worker | `--players 720 --site-count 8 --handovers-per-s 18` | One core | 40% |
| Two workers | `--players 300 --site-count 2 --handovers-per-s 7`, and a `worker_count` of 2 in `sites.csv` | Two cores | 82% of both at once |

Both have a `base_delay_ms` of 3, a `warmup_s` of 3 and no forced playout delay. They ran side by side on separate cores, after each rush hour above. *Stolen* is the hypervisor's share of a set-up's five cores,
in addition to the theft. *Load* is the slowed host's CPU use before the theft. An asterisk marks a run whose load and theft together need the whole core, so that it tests an overload instead.

| Seed | Build | One worker: stolen, % | Load, % | Missed, % | Frozen handovers | Two workers: stolen, % | Load, % | Missed, % | Frozen handovers |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 0.6.0 | 0.1 | 61\* | 6.18 | 226 of 540 | 0.1 | 14 | 9.67 | 122 of 151 |
| 11 | 6e047b3f | 0.0 | 59 | 1.39 | 0 of 296 | 0.0 | 16 | 0.67 | 4 of 119 |
| 12 | 0.6.0 | 0.1 | 51 | 2.83 | 149 of 370 | 0.1 | 13 | 12.64 | 85 of 124 |
| 12 | 6e047b3f | 18.5 | 71\* | 23.34 | 541 of 624 | 19.0 | 19 | 1.98 | 32 of 171 |
| 13 | 0.6.0 | 10.5 | 80\* | 25.01 | 902 of 1,165 | 12.1 | 21 | 7.67 | 112 of 141 |
| 13 | 6e047b3f | 17.3 | 69\* | 32.33 | 600 of 686 | 17.7 | 21 | 5.73 | 85 of 157 |
| 14 | 0.6.0 | 3.7 | 72\* | 25.77 | 944 of 1,176 | 4.3 | 19 | 7.28 | 83 of 232 |
| 14 | 6e047b3f | 16.2 | 76\* | 14.92 | 417 of 614 | 16.0 | 21 | 6.55 | 85 of 177 |
| 15 | 0.6.0 | 9.1 | 71\* | 21.45 | 783 of 1,174 | 9.1 | 20 | 8.00 | 132 of 149 |
| 15 | 6e047b3f | 0.2 | 69\* | 5.52 | 110 of 270 | 0.2 | 18 | 3.20 | 16 of 127 |

- With one worker, eight of ten runs were overloads: this machine needed 51 to 80% of the core, where the set-up was designed for 40 to 56%. The new build's only other run froze no handover, but missed 1.39%.
- With two workers, the new build missed fewer refreshes in every pair. Without stolen time, it froze 3 and 13% of the handovers, against 81 and 69%. Most of its misses came in the first 3 s of the theft.
- The share of its CPU supply that an overloaded edge delivers was not measured here. [The study of saturation](saturation.md) has it.
