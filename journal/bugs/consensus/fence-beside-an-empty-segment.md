# Two interruptions of `recover` marked an intact log as damaged

- **Found by** an independent model's test of the fixes of `recover`.
- **Symptom.** Two runs were killed between the creation of a segment and its first record. The third refused with a possible loss.
- **Cause.** The completion of the second run's fence wrote the number of the loaded, empty segment into the identity file, which then showed all of its records as missing.
- **Fix.** The identity file names only a segment with a durable record.
- **Test.** `Recover.fence_beside_a_segment_without_a_record_leaves_the_log_intact`.
