# Who bears an overload

## Problem

Admission and the frame rate limiter act on an estimate, 150 ms or more after an overload starts. On a shared host, a frame's cost
moves between 14 and 28 µs within seconds, so the estimate is often wrong. Three queues then spread the error over all sessions:

| Queue | Trace of a real edge |
| --- | --- |
| A worker's due frames, by deadline | After a herd, each of 400 residents lost frames: 0.44% |
| The kernel's CPU quota | Stalls of 25 to 67 ms at each rise of the cost; 8% and 24% of the players unaffected |
| The interface's queue | 50 ms full at each effect that all players see: 0.63% and 16% missed, with 14 and 52 recoveries |

## Design

All three became one queue, `FrameQueue`, in which the worker chooses.

- **A backlog defers the newest sessions.** It starts with a quarter of them, and reaches all in 0.5 s. A deferred session gets a status
  every two ticks, so its client neither probes nor recovers, and a frame every 300 ms. First frames of joins and twins come last.
- **`CpuPacer`** is a token bucket on the process's CPU clock, so a quota acts like a slower core.
- **`SendQueueLimit`** stops rendering while the socket holds 8 ms of bytes. It needs no link speed. Joins are no longer revoked:
  those that do not fit get no first frame and ask again.
- **An overload below 1.1 s** sheds and limits nobody. A quota is inferred only from stalls at equal intervals.
- **The limiter keeps a third of the sessions at the full rate.** Where admission could not refuse the excess, on a link or with
  `admission = false`, the fewest sessions go to 4 frames per second.

## What each change gained

Single runs on real processes unless simulated, so only large differences count.

| Change | Without | With |
| --- | --- | --- |
| Priority and the send queue limit: `shaped-herd`, missed | 16% | 0.23% |
| No guaranteed frames for a join without a picture: the same | 2.0%, 2.1% | 0.12% |
| Resends allow for that queue, and get no extra shards: `shaped-ramp`, with the partial deferral below | 0.67% | 0.056% |
| A pass that overruns a poll time no longer sleeps until the next but one: resends per second at 87% load | 1,200 | 560 |
| A herd's cost peak lasts 1 s, not 20: sessions admitted of 900 | 428 | 690 |
| Its cost: missed when that crowd starts to tap | 0.008% | 0.75% |
| The fewest sessions at 4 frames per second: goodput and bytes at twice the capacity, simulated | 79%, 1.58 times | 94%, 1.08 times |

## What failed

| Attempt | Result | Change |
| --- | --- | --- |
| Strict order of admission in any backlog | A stall of 33 ms at 90% load lost 689 frames against about 490 (simulated), and a gap of 11 ms froze the newest residents. Only the order by deadline uses everybody's slack. | Deferral is partial, and waits for a tick, or 250 ms after a stall |
| A frame every 75 ms for each deferred session | Those frames left too little for the oldest sessions: 0 to 18% unaffected | Statuses |
| Pacing every quota | At 12% of a core, cold wake-ups and statuses left 8 frames per tick, against 46 in the kernel's long slices. Nobody passed the gate: 8% missed from 3 s on. | No pacing below a quarter of a core: 0% in three runs |
| A bucket of one tick | Stalls of up to 26 ms when it emptied | 9 ms |
| Pacing at 1.1 times an inferred quota, so that frames probe it | The excess accumulates over periods, to stalls of 36 ms (simulated) | The busy loop stays |
| Restoring rates at once to the estimated capacity | A shared core looks empty until it is saturated, and overloaded every 1.3 s | A ramp. It still oscillates, every 2 s. |
| Smaller batches of first frames | Wrong guess: the passes of 25 ms were the heap thread's faults of huge pages | [Mapped at the start](edge-speed.md) |

## Results

On 1f88016, at nice −15 on four cores of a machine whose other cores were compiling. At most 1% of the edge's core was stolen.
Three runs of `benchmarks/overload.py` gave:

| Experiment | Residents |
| --- | --- |
| 3,000 joins beside 400 residents | 0.006, 0.002, 0.003% missed |
| 400 joins under a quota of 30% | 0.004, 0.004, 0.001% |
| 300 joins on a stated 100 Mbit/s | 0.006, **0.119**, 0.008% |
| The same, unstated; over 10 s | 0.006, 0.009, 0.006%; 0.023, 0.045, 0.020% |
| 75% of the used CPU time, no free neighbour: shared core; quota | 37, 27, 53%; 32, 31, 30% unaffected |
| That quota at 25 µs per frame, not 125 | 25, 33, **0%** unaffected |

- The stated link's 0.119% is one late frame for nearly every resident at one instant. That run had no trace.
- The cheap quota's 0 is a fall of the measured capacity from 144 to 17 within a second. Three runs of 16 s had 27, 32 and 25%.
- Of three such runs of `quota`, one missed 0.34%: for 150 ms, the same wake-ups took two to three times as long.
- The script failed one `herd` for five recoveries, all in the saturated generator of the 3,000 arrivals.
- At the default cost, 30 frames per second for all would take nearly the whole quota of 75%, so the lowered sessions get about 10 to 20.
- A quota of 25% runs a small edge once in 100 to 300 ms. 12 of its 70 players left without the gate, and they all missed 45% from 3 s on;
  before these changes, 39 and 17%. One run each.

`benchmarks/stability.py` ran each of six triggers:

| Frames | Edge's CPU before | Runs within every limit | Others |
| --- | --- | --- | --- |
| `render_serial_cost = 50`, 194 players, three times | 77 to 89% | 17 of 18 | 5.1% missed, all from 12 s after a pause |
| Default, 640 players | 55 to 83% | 5 of 6 | CPU +13% |
| Default, 700 players | 67 to 82% | 4 of 6 | 0.92% missed; CPU +13% and tap p50 85 ms against 69 |
| Default, 772 players, more than it admits | 71 to 91% | 3 of 6 | 14%, 1.8% and 0.18% missed, the last with CPU +21% |

Two of the passing runs with default frames had a degraded baseline. With 772 players, a control without a trigger missed 0.83%. The three
runs whose timeline we read had recovered within 3 s, and began to miss later, so the host's varying speed is the likely cause.

`benchmarks/goodput.py --capacity 720`, three runs, at twice the capacity:

| Admission | Displayed frames, of the peak | Bytes per frame |
| --- | --- | --- |
| On | 100% in each | −1%, −3%, −1% |
| Off | **83%, 75%, 87%** (simulated: 91%) | **+26%, +33%, +25%** (simulated: +14%) |

Without admission, each excess session still costs its inputs, and its 4 frames per second are about three times as large as others.

## A lower `utilization_max`

`arrival-burst --cpu-limited` with three seeds missed 0.049, 0.102 and 0.004% at 0.9. At 0.85 it missed 0.001, 0.052 and 0.198%, and the last
run froze 13 of 281 handovers, possibly because another measurement shared its cores. Four tests also fail at 0.85, so the default stays.
