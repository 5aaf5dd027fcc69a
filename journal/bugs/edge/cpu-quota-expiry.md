# An inferred CPU quota never ended

**Found by** two independent models, which tested client histories and reviewed the code.

**Symptom.** After 2 s of periodic stalls, an edge with 7 workers throttled two thirds of its players until it restarted. An evacuated edge kept
its quota too, and recoveries onto it took up to 5.7 s.

**Cause.** Only a probe raised or ended the quota. It ran on worker 0 alone, so it was omitted if it needed over half a core, as it does above
about 2.5 cores. It was also omitted at a low load.

**Fix.** All workers spin for the same share of their idle time, and the probe runs at any load. The quota ends near the workers' or the stated
supply, or after three successful steps at a low load. Only a stall lengthens the pause between steps, and a recovery without room shortens it.
Expiry by age would have made the players test a real quota, which [slow-servers.md](../../slow-servers.md) measured as worse.

**Cost.** An idle edge under a real, unstated quota spins for up to 0.3 s in every 5.8 s, and its workers do not block.

**Tests.** `CapacityEstimation.discards_an_inferred_quota_of_any_size_at_any_load`, and `TransientLimit.recoveries_are_admitted_after_stalls`,
of which 11 of 12 failed before.

**Open.** Under a lasting quota, players miss two or three refreshes in a row in 11 of 40 seeds of
`LimitedServer.halves_the_frame_rate_of_the_fewest_players_under_an_unstated_quota`, so that test depends on its seed. The capacity stays
constant in one trace; the suspected cause is the stall with which a quota answers a probe. No fix was tried.
`LimitedServer.known_issue_an_unstated_quota_*` shows it.

## Under CPU contention

**Found by** the model that reran the tester's case on a busy machine: 32 of 50 recoveries took over 2 s, and up to 10.6 s. In the simulator, stalls of
2 to 20 ms in every 30 to 170 ms kept a false quota, with its low frame rates, in 22 of 24 cases.

**Cause.** A step demands 10% more than the quota. It failed if it lost 4% of that load, or met any stall above the last pause's, and three
had to succeed in a row.

**Fix.** A step that receives too little without a stall is repeated with 5% more. After three pauses with a stall of 9 ms, or for a recovery without room, a retest demands twice
the quota for 0.3 s and ignores short stalls. That time overlaps at most four periods of 100 ms, so a real quota grants at most 1.33 times itself, and 1.4 times disproves it.

| Alternative | Result |
| --- | --- |
| Discard the quota at each recovery without room | Not built: recoveries would overfill a real quota |
| Retest for every such recovery, with the backoff | Residents of a real quota missed 0.18 to 0.25% in 114 s |
| No such retest after two steps that stalled although their pauses did not (chosen) | 0 to 0.011% |

**Tests.** `TransientLimit.*_under_cpu_contention`, `LimitedServer.protects_its_residents_while_recoveries_keep_testing_a_cpu_quota` and
`CapacityEstimation.discards_an_inferred_quota_although_other_processes_take_a_part_of_the_probe`.

**Cost and limits.** With a real quota and contention, each retest costs the residents about 5 refreshes. The retests for contention and those for recoveries each
back off for 10, 40 and then 160 s, so the end of such a quota [can be found that late](quota-end-under-contention.md). A quota that has only risen by 40% is discarded too, and is measured again at the next overload.

**Real processes.** The tester's case passed 2 of 6 runs on saturated cores. In three failures the workers limited the capacity, not the quota, and in
the fourth one recovery of 50 was late. On two cores of its own it passed its one run, with recoveries of at most 1.8 s.
