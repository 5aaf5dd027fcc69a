# Second renderings filled a shared host

**Found by** a model's study of 10,000 players on separate machines.

**Symptom.** Second renderings added 23 to 37% to the frames of hosts that were already late, and took others to 98% of their cores.

**Cause.** Each worker budgeted 75% of a core, whoever shared it. The backoff ignored waits of up to 10 ms and delays of the uplink.

**Fix.** [The host's utilization and short delays](../../spare-capacity.md) limit them.

**Tests.** `SecondRendering.leaves_half_of_a_shared_host_idle`, `SecondRendering.stops_within_150_ms_on_a_host_that_loses_time_in_short_slices`,
`RecurringDelay.of_a_shared_uplink_pauses_second_renderings` and `HostHeadroom`.
