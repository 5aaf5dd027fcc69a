# The picture froze for 27 s after a system suspension

**Found by** an independent model tester of the client library, who also confirmed the cause with a trial patch.

**Symptom.** `CLOCK_MONOTONIC` stops while a device sleeps. If it woke on a path over 8 ms longer, or with frames in its socket,
no frame came for 27.5 s.

**Cause.** `ClockFilter` discards readings whose round trip exceeds the least of the last 15 to 30 s. A frame that has waited in
the socket has a round trip near 0 on the stopped clock. The client thus kept requesting the ticks from before its sleep.

**Fix.** A delay can only make a reading late. A discarded reading that is over a tick ahead of the estimate is therefore taken
without any path delay, and resets the filter. Taking every discarded reading slowed the tester's tunnel case to 2.2 s.
`CLOCK_BOOTTIME` would change the documented time base, and would not help an application's own clock.

**Test.** `SourceFailure.frames_resume_after_a_system_suspension_on_a_longer_path`. No real suspension was run.

**Cost.** None known.
