# A batch that got 409 was applied later

**Found by** an independent model's tests of client and backend records, and of the limits.

**Symptom.** With 20% loss between a follower and the leader, 41 of 511 batches that got `sequence_gap` ran afterwards.

**Cause.** A node repeats a request every 100 ms and replies with the first result. The log judged each later copy anew.

**Fix.** A node submits a batch only once its own state would accept it. Otherwise it commits a read barrier and judges the batch again, so a
refused batch never enters the log. That needs no new format, and works with a leader of 0.6.0. See [the design](../../final-replies.md).

**Tests.** `backend.BackendServerTest.batch_that_got_a_gap_*` and `CommandComparison.new_commands_after_a_changed_one_are_refused_for_good`.

**Cost.** A batch takes a second commit if its node has not yet applied the producer's previous batch.
