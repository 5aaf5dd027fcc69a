# Checking a history without storing it

## Problem

Every frame must be checked, also at 100,000 players. A 120 s run then has 720 million frames, and at the measured
61 bytes per CSV row its history would take 44 GB. The verdict also depends on faults that a load generator on another
machine cannot know while it runs: the same gap is a violation, a recovery or an outage.

## Options

| Option | Result |
| --- | --- |
| Record CSV and check it afterwards | Kept as `--history` and `check`, for independent checkers. Too large for a city. |
| Count the players per site and tick, for the capacity promise | Rejected on paper: 750 sites × 7,200 ticks is 5.4 million counters per thread. |
| Tell the load generators about faults as they happen | Rejected on paper: it needs a control channel that survives the partitions under test. |
| Reduce each player's frames to runs | Chosen. |

A run is a maximal series of frames from one stream with consecutive ticks on consecutive refreshes. Gaps, switches,
skipped ticks, the serving site over time and each site's players per tick all follow from runs, so one structure
serves five checks, and they all wait for the final evaluation. Frames with equal input sequence and digest form one
claim, which is decided when the acknowledgement of the next input has arrived. That makes the check independent of
whether acknowledgements precede their frames, and lets `check` replay one table after another.

## Measurements

`history_benchmark`, on one core of a 32-core AMD EPYC virtual machine with a load average near 60. Each player makes
4 inputs a second, hands over once per 100 s and misses 0.05% of its refreshes. CPU times include generating the frames.

| Players, 120 s | CPU per frame | Compressed summary |
| --- | --- | --- |
| 2,000 | 44 ns | 0.21 MB |
| 100,000 | 53 ns | 10.4 MB |

The final evaluation of 100,000 players took 8.5 s of wall time under that load. The CSV recorder costs the recording
thread 160 ns per frame; formatting and writing happen on a background thread.

## Agreement with a second implementation

The design study includes an independent checker in Python. On real runs with every fault action, some of them starved
of CPU so that four promises failed, its figures and its set of violated promises equalled those of `report.json` and of
`check`. They also agreed on all 48 randomly corrupted copies of one history, 26 of which violated a promise.
Violation counts differ by design: a wrong digest counts once per claim here, and once per frame there.

## Recording disturbed the commits

On an otherwise idle 32-core machine, two recorded runs of 2,000 players had 0.9% and 1.0% predicted frames, against a
guard of 0.5% and 0.0002% in a run that happened to escape. The leader's commits had stalled for up to 171 ms, a few
times each at multiples of 5 s. That is the kernel's writeback interval: it was writing the previous run's 500 MB of
history to the disk that also held the logs. The recorder now starts the writeback of each 0.5 MB, and `run` syncs
before scenario time 0.

On a host that other tenants kept busy, three alternating runs then had 0.010%, 0.327% and 0.002% predicted frames,
against 0.30%, 1.16% and 0.91% before. Their p99 freezes were 16.7, 133 and 0 ms, and three runs beside a linter on all
cores had 150, 117 and 50 ms. On the idle machine, all three seeds had no predicted frame and a p99.9 freeze of 0.
