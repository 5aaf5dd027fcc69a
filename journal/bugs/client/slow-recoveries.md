# Recoveries that exceeded 2 s

**Found by** the model developers of earlier releases, and reproduced on real processes by an independent model tester.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a restart of the logic tier, a player whose edge got no feed waited 2.6 s | The restart excused a lag for 2.5 s | 1.4 s |
| Behind many silent sites, a healthy one was found after up to 6 s | One distant probe per 100 ms | After 400 ms, one sweep of the 64 nearest sites, at a probe per 10 ms |

A tolerance of 1.15 s would leave time for a failed attempt too, but moved five players in the test whose edges resume over 2 s. With 1.7 s the gap was over 2.2 s,
since a client learns of the restart up to one probe interval late.

**Open.**
- One of only a few healthy sites is [found late](sites-beyond-the-widest-scope.md) if it is not among the nearest 100 or so.
- Joins that find a district full take its recovery headroom. [Closing it to them](../../admission.md#a-full-district) refuses joins below `max_sessions`.
- After a restart, a recovery whose first attach never commits takes up to 2.25 s (`KnownIssue.logic_restart_*`). The tolerance now also ends 1.4 s after the
  last lagging witness, which saved 100 ms and brought a destination that dies to 1.9 s. Ending it after 1 s met the limit with six sites, but moved 4 players in the test whose
  edges resume over 2 s. An early request with a late switch was not built, since that test allows no request either.

**Tests.** `LogicRestart.a_feed_that_does_not_resume_is_left_within_2_s_of_the_others`, two tests of `FailureDetectorTest` that now expect 1.4 s, and
`SiteSearchTest.finds_the_only_healthy_site_at_any_rank_of_the_widest_scope_in_time`. `SiteSearchKnownIssue` and `AdmissionKnownIssue` fail as expected.

**Cost.** Players of an edge that resumes 1.4 to 2.5 s after the others now switch without the gate; a city was not measured. An outage of over 400 ms costs up to
60 more probes per client.
