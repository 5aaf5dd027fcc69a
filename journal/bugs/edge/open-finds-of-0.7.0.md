# Open finds in the edge

**Found by** an independent model's test of the clients and renderers, on real processes, each with a control. The causes come from reading, and no fix was tried.
[Known issues](../../../docs/known-issues.md) names the tests.

| Symptom | Suspected cause | Proposed fix |
| --- | --- | --- |
| Eight asynchronous renderers take 5 ms for their first frame and 30 ms later. On an idle edge, the newest players get 11 to 47 frames/s for good. | `InstanceRenderer::take_completed_frame` caps the expected latency by the minimum of the instance's whole life. `assign_frame_credits` takes the late frames for a shared bottleneck. | Use a windowed minimum, and accept a latency that withholding frames has not lowered. |
| One player's frames take 40 ms of CPU time. An edge with three idle cores then has a capacity of 1, and refuses a recovery. | `ResourceEstimator::count_instances` counts that thread as 2.4 cores, and assumes its cost for every arrival. | Count residents by their measured load, and arrivals by the median or the stated cost. |
