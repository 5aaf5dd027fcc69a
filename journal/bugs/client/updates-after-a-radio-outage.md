# A radio outage replaced a healthy source

**Found by** a model that reviewed the fix for slow uplinks, in 8 of 144 outages on a radio with 10% loss.

**Cause.** After 1 s of silence, the source got one update per 100 ms. If the first after the outage was lost, it had no chance to answer in time.

**Fix.** Without a queue, the source gets every update from a probe's first reply until an attempt starts. Reducing them only after 6 s
made one recovery on a slow uplink take 2.04 s.

**Test.** `LossyRadio.outages_of_over_1_s_replace_no_healthy_source`.

**Cost.** None.
