# Clients took delays for losses

**Found by** a model's study of slowed hosts. The slow uplink showed while a model fixed that.

**Symptom.** A path without loss that stalled for 50 ms got resends of 11% of its frames, although the playout delay covered the stalls. On an uplink of 64 kbit/s, 12 of 30
recoveries took over 2 s.

**Cause.** A frame was requested every 5 ms once it was 24 ms late, whatever time remained. After an edge's crash, that burst filled a slow uplink's queue.

**Fix.** The request [waits for evidence of a loss](../../spare-capacity.md), and a recently saturated uplink sends one per two ticks.

**Tests.** `DelayedPath.gets_resends_of_at_most_2_percent_while_the_playout_delay_covers_it` and `SlowUplink.gets_no_burst_of_resend_requests_that_delays_a_recovery`.

**Limits.** With a short playout delay, or in a handover, no time remains for the evidence. Clients that have had a loss burst, or expect one from
their edge's other paths, do not wait for it.
