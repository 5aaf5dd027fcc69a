# `determinism` passed earlier rules that diverge

- **Found by** a model that reviewed [the first fix](determinism-skipped-rules.md).
- **Symptom.** It passed a middle rules version that diverged, and the oldest one's `close_session`. `--compare` exited with 0 although the replicas of its second run had diverged.
- **Cause.** One world played the oldest rules until halfway, when no player has left yet, and then the newest. Only the checksums of the second run were used.
- **Fix.** Each version has a world for the whole run, besides the migrating one. The second run's divergence is reported like the first's. The output says that earlier content versions are not rendered.
- **Tests.** `Determinism.calls_every_function_of_the_oldest_and_middle_rules` and `.compare_reports_a_divergence_*`.
- **Cost.** With N > 1 rules versions, the logic runs N + 1 times instead of twice.
