# A neighbor's slow feed revived a dead source

**Found by** an independent model tester of the lab, from simulator seed 9117141.

**Symptom.** A recovery onto an edge with a throttled feed was cancelled as `source_returned`, and the gap lasted up to 6.7 s.

**Cause.** Such an edge's tick clock is as late as its state, so it reports no lag. The client took that clock for a step of the
leader's and set its own back. The dead source was then ahead of the requests, which counted as activity without a bound.

**Fix.**
- A reading from before a tick that any stream or probe has shown as sealed is no clock step.
- Being ahead excuses at most 500 ms of silence.
- A server with a stale state is the last choice while any site is current.

**Test.** `ClockReading.one_from_before_a_sealed_tick_does_not_set_the_clock_back`.

**Cost.** A healthy source that has nothing to send for over 500 ms becomes suspect.
