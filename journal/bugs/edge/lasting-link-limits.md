# Residents missed refreshes under a lasting link limit

**Found by** the model that made [link speeds expire](link-speed-expiry.md), in the simulator.

**Symptom.** With a free neighbor, the residents of a shaped link miss over 0.05% of their refreshes for as long as the limit lasts.

**Causes,** from a trace of every load sample:

1. The edge shed down to 90% of the link, where each peak of the frame size saturated it.
2. Arrivals were counted at the frame size of the last 250 ms, which varies by 25%. Waiting players got in at each minimum.
3. After a measurement's expiry, up to 64 arrivals tested the link at once.
4. Only late frames counted as saturation, so the assumed speed kept growing while the workers waited for the link at every poll.
5. The recoveries came from a change between 4, 5 and 6 frames per second. The edge omitted the new rate's first tick at the old rate, just before
   its request arrived, and was silent for 400 ms. After a rise, the client also expected the shorter gap at once.

**Failed attempts.** While a recurring speed is measured, A asks the sessions above half of it to hand over. B does so at the least frame size of the last 2 s.
`LimitedServer.does_not_oscillate_under_a_lasting_link_limit` allows 0.05% missed, 80 handovers and no recovery.

| Seed | Then: missed, handovers | A | B |
| --- | --- | --- | --- |
| 1 | 0.077%, 54 | 0.042%, 64 | 0.051%, 79 |
| 2 | 0.096%, 58 | 0.031%, 78 | 0.048%, 67 |
| 3 | 0.097%, 50 | 0.035%, 71 | 0.032%, 50 |
| 4 | 0.054%, 42, with recoveries | 0.040%, 100 | 0.067%, 60, with recoveries |
| 5 | 0.097%, 49, with recoveries | 0.034%, 68 | 0.050%, 57, with recoveries |

After unrelated changes of the client, which B's runs include, A took 91 handovers with seed 1. Neither meets all three limits reliably, so neither was kept.

**Fix.** Sessions leave a lasting limit down to 55% of it, and arrivals are counted at the mean frame size of 5 s. They test the link in steps of 4%.
A worker that waits at every poll measures the speed, and a queue of 8 ms confirms it. A request at a new frame rate reopens its tick, and the client
tolerates the old gap for 0.4 to 0.8 s.

| Stage | Missed | Handovers | Runs with a recovery |
| --- | --- | --- | --- |
| Before, 5 seeds | 0.050 to 0.174% | 34 to 64 | 2 of 5 |
| Causes 1 to 4 and the client's gap, 10 seeds | 0.018 to 0.063% | 37 to 67 | 5 of 40 short runs |
| Also the reopened tick and the confirmation by a queue, 10 seeds | 0.016 to 0.027%, and 0.051% with seed 4 | 27 to 60 | 0 of 10, and 0 of 60 short runs before the confirmation |

The herd on a shaped link ends with 108 to 118 instances in 10 seeds, against a limit of 120. Before, one of 5 seeds had 121. Nothing was measured on real processes.

**Tests.** That test, `FrameSchedule.returns_to_an_omitted_tick_that_a_new_frame_rate_renders` and
`RateController.expects_the_previous_gap_briefly_after_a_rise_of_the_frame_rate`.

**Cost and limits.** The edge keeps 13 sessions instead of 18. After a dip, joins and handovers take up to about 10 s longer to fill an edge whose residents have left.
A peak that coincides with a test of the link still costs refreshes: 211 of seed 4's 351.

**Regression.** A reviewing model found that a lone edge then refused joins for 5 to 8 s after a dip. A join without another site now
discards the measurement, as a recovery does (`PastLinkDip.delays_no_join_on_the_only_edge`).

**Open.** On a link of 1.1 times their mean traffic, the residents miss 1.6 to 4.3% of their refreshes in 5 seeds, and 0.012 to 0.38% beside a free neighbor
(`LimitedServer.known_issue_a_lasting_link_limit_*`). No further fix was tried.
