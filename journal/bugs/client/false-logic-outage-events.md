# A suspension or an uplink outage was reported as a logic outage

**Found by** independent model testers of the client library and of histories.

**Symptom.** `FRAMES_STOPPED` said `logic_outage` in 52 of 144 suspensions, and after every uplink outage of 8 s.

**Cause.** `OutageReporter` compared the last status's state tick with the time of any later datagram.

**Fix.** It uses the tick at which that status was sent, like the failure detector: `get_status_tick`.

**Test.** `OutageEventTest.an_uplink_outage_beyond_the_lease_is_no_logic_outage`.

**Cost.** None.
