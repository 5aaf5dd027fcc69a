# A render latency above a tick limited the newest players for good

**Found by** an independent model's test of that area.

**Symptom.** Eight independent renderers took 5 ms for their first frame and 30 ms for the others. The newest players got as few as 11 frames per second.

**Cause.** The window of frames in flight takes any latency beyond a tick, and beyond a renderer's lowest, for a queue at a shared bottleneck. Nothing revised that.

**Fix.** `LatencyFloor` probes it. After 1 s of a backlog, the accepted latency rises by 1 ms per 100 ms. The latency of a queue follows, which ends the probe and doubles the interval, up to 64 s. Otherwise the new floor stays.

| Option | Result |
| --- | --- |
| Ignore each renderer's first frames | Not built. A scene can become slower at any time. |
| Raise the floor to the present latency in one step | In a real overload, all six sessions missed refreshes. Without probes, the oldest two miss none. |
| **Raise it gradually, and stop after 2 ms of further latency** | The oldest two miss none. |

**Tests.** `SlowRenderers.fast_first_frame`, `AsyncFrames.a_rise_of_every_latency_above_a_tick` and `StolenTime.leaves_the_oldest_sessions_unaffected_while`.

**Cost.** After a rise to 30 ms, the newest players lose frames for up to 3 s. In a real overload, each probe adds a few milliseconds of latency.
