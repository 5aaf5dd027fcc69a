# A saturated edge lost most of its throughput

**Found by** a study of a host that loses CPU time in short slices.

**Symptom.** An edge that lacked a little CPU time delivered as few as 40% of the frames that it allowed. It shed nearly all sessions, limited frame rates for over a second after the end, and refused arrivals for 20 to 40 s.

**Cause.** Sessions without frames kept half of their cost, and the capacity estimate [charged it to the remaining frames](../../saturation.md).

**Fix.** The worker throttles a starved session at once. Frame rates follow the mean capacity, and stolen time is no peak of the sessions' cost.

**Cost.** A throttled session returns to its full rate only a round trip after its worker has caught up.

**Tests.** `MildSaturation`, `DeepSaturation` and `FrameOrder.throttles_the_deferred_instances_and_releases_the_oldest_once_no_frame_waits`.
