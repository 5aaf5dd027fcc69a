# Queued batches timed out at a healthy node

- **Found by** a model that ran the independent test of full batches with 47 producers instead of 16.
- **Symptom.** 85 of 248 batches got 503, without an election, on four cores with 18% of stolen time.
- **Cause.** The node applied about 20 full batches per second, so each waited for over 2 s behind the others. Its timeout ran meanwhile.
- **Fix.** The reply to a batch restarts the timeouts of those behind it. A node without confirmations still refuses all within 1 s.
- **Test.** `LogicLoad.full_batches_of_48_*`.
- **Cost.** A request can take longer than 2 s while the node makes progress.
