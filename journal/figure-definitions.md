# Stricter definitions of the figures

## Problem

Four things made the figures better than what a player sees.

- For a slower destination the client repeats a refresh and only then sends its request, where the freeze window began.
  With backhauls of 2 to 25 ms, 8 of 218 handovers froze while the report said 0.
- The simulated device asked for its frame 50 µs before the refresh, and set a fresh pose just before each request.
- The client runs in event time. Pausing the load generator 85 times for 14 ms, over 28,000 refreshes, showed 11 missed.
- The overload check, `utilization > 1`, could not fail.

The counts in this list come from a review of the first release; only the pauses were repeated.

## Choice

The window starts 0.5 s before the request. The device sets its pose and asks for a frame 2 ms before each refresh. The
client stays in event time, so that the headline measures the service and not the generator, and the wall clock is read
after each decode for a second figure. Bytes are counted at the player, since an edge's counter is lost in a restart.

One run each of `rush-hour` with 150 players for 20 s, on real processes, at a load average of 54 on 32 cores:

| Run | Freeze p99 | With late decodes | Late decodes | Missed refreshes | Pose age p99 | View error p99 |
| --- | --- | --- | --- | --- | --- | --- |
| Reference link | 0 | 33 ms | 5.5% | 0 | 52 ms | 4.4° |
| Generator paused 85 times for 14 ms | 17 ms | 50 ms | 14.0% | 61 | 69 ms | 4.4° |
| Recorded urban 5G drive and head | 133 ms | 133 ms | 4.3% | 265 | 52 ms | 8.9° |

The first run had 4,415.9 bytes per frame, against 4,415.8 from the edges' counters. The second checker gave the same
verdict and figures for all three.

## What the client does not meet

**Pose age.** With one pose per refresh it is 2 ms plus whole refresh intervals. The lead, a round trip plus 26 ms, is
just above two intervals, so the p99 is 52 ms and misses its guard. Two changes were tried in virtual time and dropped:

| Change | Gain | Cost |
| --- | --- | --- |
| Limit the lead to 32.8 ms | Met the guard without loss, with requests up to 15 ms early | A handover froze at 1% loss in bursts of 3, also when only clean links were limited |
| Send updates twice after two losses within 250 ms | Meant to keep the pose of a lost update | Handovers froze at 1% and 2% loss |

Those tests hold by one refresh in 40 to 80 handovers, so the second result may be chance. The tests that assert pose age
keep their earlier device, with `PlayerOptions::has_pose_tracker`.

**The repeated refresh.** Handovers to a slower path freeze for 17 to 67 ms, and so do some after a correction of clock
drift. Waiting another 0.5 s before the request would only hide it. The four tests concerned assert what they did
before, through `freeze_after_request_max_ms`, until the presentation delay no longer changes at a handover.

Both have since been fixed, and that figure removed; see [playout](playout.md).

## Earlier results

Writing every run to a staging directory would have moved the logs of a first run, and the checkpoints that `report` and
`--resume` read from a killed host. Only a run that finds an earlier result writes to `unfinished-N`.
