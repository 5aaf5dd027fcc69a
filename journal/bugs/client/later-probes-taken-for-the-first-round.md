# A server that was not probed counted as crashed

**Found by** the simulator, when an unrelated disk write shifted its random latencies.

**Symptom.** Just after a radio outage, a client hedged against a source whose server had answered a probe 35 ms earlier.

**Cause.** A crash is inferred if another server answers a probe sent at the start of a silence, and the source's does not. The source's path challenge had ended one silence,
but the outage's search continued. It retransmitted to the other server at the start of the next silence, and did not probe the source's, whose status was fresh.

**Fix.** Only a search's first round supports that inference. A later reply is an ordinary witness.

**Test.** `LossyRadio.outages_of_over_1_s_replace_no_healthy_source`.

**Cost.** If a source crashes during a search, a coinciding probe no longer advances the switch from 230 to 130 ms.

**Open.** 7 of that test's first 60 seeds still have a hedge, instead of 8. In each, a new search started after two frame intervals without a datagram, and the reply of the source's server was missing
or came second. All were cancelled within 30 ms, and three came before the first outage. `KnownIssue.random_loss_causes_no_hedge` shows it.
Waiting two more frames on a lossy radio was not tried.
