# Full batches collapsed the log on a narrow link

**Found by** an independent model's test of the limits, on real processes.

**Symptom.** Six voters at 200 Mbit/s and eight producers: 48% of the frames, 13 elections in 25 s and 11 batches per second. A healthy node also answered the ninth full batch, and closes, with 503.

**Cause.** Each entry took a batch beyond its size limit. Once a result took 100 ms, each resubmission entered the log again. A node refused requests beyond 1 MiB of pending ones.

**Fix.** Batches share [the entry's budget](../../entry-budget.md), and wait at their node beyond 512 KiB. The leader drops a copy unless its sender has passed the first one's tick.
A node answers the repeat of an applied batch after a read barrier. With 8 or 48 producers there is every frame, no election, and 30 to 32 batches per second, which fill the link.

**Cost.** A lost full batch is repeated after 1 s instead of 100 ms, unless the term changes.

**Tests.** `LogicLoad.full_batches_*`, `.ninth_full_batch_*`, `.repeat_of_an_applied_batch_*` and `SequencerTest.backend_request_enters_the_log_once_*`.
