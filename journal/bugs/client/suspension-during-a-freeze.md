# A suspension during a freeze counted as a failed edge

**Found by** an independent tester (a model), on real processes.

**Symptom.** An application was suspended for 8 s just after its radio had failed. Its timeline stated `edge_failed` for a healthy edge.

**Cause.** Only a freeze that started after the suspension was attributed to it. The instance had expired meanwhile, and its replacement looked like a recovery.

**Fix.** A suspension also explains the freeze in which it began, unless that has another cause than the network by then.

**Test.** `ReportedFreezes.a_suspension_during_a_radio_outage_is_no_failed_edge`.
