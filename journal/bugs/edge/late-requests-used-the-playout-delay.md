# Late requests and states used up the playout delay

**Found by** a study of the freezes on separate machines, and by simulated delay spikes.

**Symptom.** A delay of 70 ms in both directions froze players with 120 ms of playout delay. One of the uplink alone left 2 to 4 ms of margin, and an uplink outage of 450 ms froze for 250 ms.

**Cause.** The edge waited for a pose or state until at most 40 ms before the refresh. Its deadlines followed late updates after 250 ms, a rise of the client's round trip made it skip a tick that was still in time, and it stopped after 12 ticks.

**Fix.** [Timeouts for requests and states](../../request-timeouts.md).

**Tests.** `LateRequests.*`, `LateFeed.*`, and `FrameSchedule.an_uplink_delay_of_a_second_postpones_no_deadline`.

**Limits.** The frame of an input still waits until its deadline.
