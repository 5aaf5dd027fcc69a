# A host that lost CPU time in short slices froze the picture

**Found by** a model that studied why handovers freeze on separate machines.

**Symptom.** With 40% of an edge's core stolen in slices of 1 to 10 ms, up to 6% of the refreshes were missed while the core was partly idle.

**Causes.** Neither the edge nor the client counted delays under 22 and 26 ms, and the client discarded longer ones while the edge was late. Added lead came as a burst of requests. The worker took the
backlog of a short stall for a lack of capacity, and deferred frames that were due.

**Fix.** [One forecast](../../delay-forecast.md) for both, a gradual rise, and the order by deadline after any stall.

**Tests.** `radios.SlowedHost`, `stalls.DelayForecastTest`, `client.Playout.the_delay_that_an_edge_states_is_added_gradually_except_at_a_join` and
`edge.FrameOrder.follows_the_deadlines_after_a_stall_of_a_few_milliseconds`.

**Open.** The first 200 ms of a slowdown, a host with under about 6% of its CPU time left, and short stalls of a path.
