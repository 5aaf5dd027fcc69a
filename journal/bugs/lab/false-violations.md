# Correct runs were reported as violations

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** Losing two of four voters violated `recovery`, as did a stall of an unused site under a bandwidth limit,
  and an isolated single voter in the simulator.
- **Cause.** The checker required a majority of failed voters. A site's stall blocked the queue that all sites share. An
  isolated node counted as reaching itself.
- **Fix.** Half of the voters is an outage. A site's stall holds datagrams after the queue. An isolated node belongs to
  no quorum.
- **Tests.** `history.Quorum/PromiseTest` (`half_of_the_voters`),
  `loadgen.LinkScenario.stall_of_one_site_does_not_block_the_shared_queue`, `faults.SimulatedOutage`.
- **Cost.** None.
