# The collapse at saturation

## Problem

An edge that lacked a little CPU time delivered as few as 40% of the frames that its time allowed, at twice the cost per frame, and sometimes beside idle time. Twelve ablations had not isolated a cause.

## Measurement

A throwaway build counted each kind of work. These are intervals of about 250 ms of one edge with 274 sessions, on a core that it shared with another edge and that lost 45% in slices, besides 16% stolen by the hypervisor:

| | Frames | Updates | Keepalives | Advanced ticks | Bytes per frame | CPU ms: receiving | Feed, reports, handshakes | Rendering, sending | Capacity |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4,550 | 4,295 | 0 | 0 | 900 | 26 | 8 | 111 | 329 |
| After 0.75 s | 750 | 4,285 | 1,505 | 1,202 | 1,900 | 19 | 14 | 39 | 23 |
| After 1.25 s | 218 | 3,707 | 1,656 | 1,090 | 3,300 | 17 | 17 | 28 | 12 |

The profile was flat, and there were no key frames. Three causes add up:

1. **A deferred session costs about half as much as a served one:** its updates, keepalives, resend requests, probes and reports, and a large frame every 300 ms. So each deferral frees too little, and causes the next. At half of the supply, nothing remains for frames.
2. **The estimator charged that to the few rendered frames,** and frame rates followed the lowest estimate of the last 0.55 to 1.1 s. They fell too far, and returned 1.2 s after the CPU time.
3. **That cost, in wall-clock time, counted as a peak of the sessions' cost.** It halved the capacity for arrivals for 20 to 40 s.

## Changes

The figures are simulated: 200 sessions with frames of 20 µs, and the frames that they display in percent of what the supply allows. Each cell has a demand of 115, 150 and 200% of the supply. Each row adds to the previous one.

| Change | Worst 0.5 s | After 5 s | Lowest capacity | Normal after the end, s | Room for joins then |
| --- | --- | --- | --- | --- | --- |
| None | 79, 46, 20 | 88, 81, 70 | 126, 68, 12 | 1, 1, 1.25 | 190 |
| A session whose frame is 100 ms past its deadline is told 4 frames per second, until no frame waits | 87, 64, 48 | 87, 81, 71 | 141, 100, 66 | 1, 1, 1.25 | 190 |
| The same after two ticks | 85, 73, 55 | 88, 80, 72 | 143, 99, 66 | 1, 1, 1.25 | 190 |
| Rates follow the mean capacity. Stolen time and skipped ticks are no peak. | 88, 73, 55 | 89, 82, 73 | 143, 100, 65 | 0.5, 0.5, 0.75 | 465 |
| Lowered rates fill 98% of a worker instead of 95% | 88, 73, 55 | 92, 86, 68 | 143, 96, 63 | 0.5, 0.5, 0.75 | 465 |

The mean lagged a newly measured quota, which cost two refreshes in a row with six of six seeds. Such a measurement now restarts it.

## Options that were not kept

The real runs had two edges on one core at 115 to 118%, without a free neighbor. Their hosts' speed varied by about 30% within a run. The first two runs of the first row, and those without any change, had a forced playout delay of 110 ms.

| Option | Percent of the supply | Why not |
| --- | --- | --- |
| The changes above | 92, 60, 96, 93, 77, 83 | |
| Without throttling; without any change | 78; 81, 67 | |
| Cheap frames get only throttling, and no computed rates | 86, 89, 89 | A saturated worker orders by deadline at the start of each backlog, so no session stayed unaffected in `CheapFrames`. |
| The fewest sessions get the lowest rate | 74, 88, 84, 84 | No clear gain, and 4 frames per second are worse than 30. |
| Deferral starts at once after a stall | Simulated: unchanged | |

**A lasting overload without a free neighbor still misses the goal of 90% on real processes.** A frame at a lowered rate costs an advanced tick or more, and has up to twice the bytes. Limits also oscillate where the wall-clock time of a shared core
looks free until it is saturated.

## The crowd

A crowd of 1,500 among 5,000 players needs about 27 of 32 cores on a host with 400 sessions per core. With 18% stolen time it missed 48% of its refreshes, and 44% on 20 cores. At a smaller scale on five cores, 1,100 players left 3 to 18% idle and missed 0.35%.
With 1,500 players they missed 27%, while the edges skipped almost no tick: the load generator lagged by 314 ms at p99. Its late requests and acknowledgements then raised a frame from 800 to 1,500 bytes.
So that collapse is the load generator's, on a machine that it shares with the edges.
