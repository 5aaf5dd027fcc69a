# Unrequested frames prolonged an overload

**Found by** [a comparison with 0.6.0](../../one-machine-targets.md) on a machine that lost a third of its CPU time.

**Symptom.** The pose age was 619 ms against 336, the load generator's lag was two to three times as long, and so were the freezes.

**Cause.** A load generator that lags by over 100 ms sends no requests. In 0.6.0 the edges then stopped after 12 ticks, which let it catch up. They now
rendered 30, so each cycle of lag and catching up lasted that much longer.

**Fix.** The ticks beyond 12 are optional work, which needs a host with spare capacity. Returning to 12 everywhere would have lost the bridging of an uplink's outage of 450 ms.

**Runs.** Rush hours of 15 s on four cores, of which a real-time process takes 45% in slices of 15 ms on average. Other cores were busy, and the hypervisor stole another 4.7%.
Each cell is the freeze p99 in s, the missed refreshes in percent, and the load generator's lag p99 in ms.

| Players | With the fix | Before | 0.6.0 |
| --- | --- | --- | --- |
| 550 | 2.8, 51, 312 | 7.1, 40, 452 | 1.8, 46, 375 |
| 550 | 3.4, 36, 317 | 7.5, 38, 506 | 2.4, 46, 368 |
| 700 | 7.2, 43, 421 | 7.4, 47, 805 | 3.5, 53, 377 |

On a quieter machine, 550 players had 0.03 s with a limit of 12 ticks, 0.07 s with 30, and 0.98 s on 0.6.0. With 700 the first two had 3.9 and 5.8 s.

**Open.** The lag and the pose age are back at 0.6.0's, but the longest freezes are not. More of the misses are now `client_late`, probably because the edges keep delivering
when saturated, so that the load generator suspends players instead.

**Test.** `FrameSchedule.renders_beyond_12_unrequested_ticks_only_with_spare_capacity`.
