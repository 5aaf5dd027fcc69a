# A CPU-bound `create_renderer` delays a herd of joins by 30 s or more

**Found by** an independent tester (a model), as a lead.

**Symptom.** On real processes, 24 players joined an edge with one core within 2.4 s, and each creation took 400 ms of CPU time. Other processes shared that core, and up to 6% of
the CPU time was stolen. One run took 10 s. In three others, 14 to 24 players had no frame after 45 s.

**Cause.** All creations run at once on [their own threads](slow-renderer-creation.md), so all end late. Their clients time out and attach again, while the abandoned creations
keep running: one run admitted 144 instances. The creations' CPU time also counts as the cost of frames, which lowers the capacity to as few as 1.

**Attempt, undone.** The factory measured the creations' CPU time, and the estimator kept it out of the peak costs, which last 20 to 40 s. One run took 30 s, and in three others
6 to 16 players had no frame after 45 s. Excluding that time altogether was not built, since nothing else limits the number of creations.

**Open.** A fix needs a queue that limits CPU-bound creations to the spare cores and drops abandoned ones, without serializing those that only block.

**Test.** `RendererFactoryTest.known_issue_cpu_bound_creations_do_not_all_share_one_core`.
