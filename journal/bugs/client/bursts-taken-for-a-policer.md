# Loss bursts of the radios were taken for a policer

**Found by** a developer, when an unrelated change moved the fault into the window of `LossyDestination.with_bursts_freezes_no_handover_of_a_crowd`.

**Symptom.** With 10% loss in bursts of 5 on all paths to one edge, that edge found an egress limit in 8 of 12 simulated seeds. It withheld parity and resends, and 60 players missed 100 to 400 refreshes instead of about 10.

**Cause.** A policer drops the tails of frames, and a radio as many heads as tails. But a burst often ends in the resend that it has caused, which has no head, so the clients reported 2.5 tails per head.

**Fix.** A burst that ends in a resend counts as no tail loss. The 12 seeds then missed 5 to 22 refreshes. The first version also dropped a policer's tail losses whose resend arrived whole,
so repairs raised a policed path's load to 1.64 times. Now the gap must have three datagrams and reach into the resend, which gives 1.16; without the fix it is 0.99. Counting resends as heads gave 4.5.
With two datagrams, repairs kept flooding a path with a queue of 50 ms after a dip, in the test's seed. That state is not specific to this change: of eight seeds, it occurred in two without the fix, in one with two datagrams,
and in none with three. We chose among six variants by these two tests, so the flood may remain possible.

**Tests.** `LossCounter.counts_no_tail_loss_for_a_burst_that_ends_in_a_resend`, and the test above.

**Limits.** Clients of 0.6.0 still report the biased counts.
