# An inferred CPU quota never ended

**Found by** two independent models, which tested client histories and reviewed the code.

**Symptom.** After 2 s of periodic stalls, an edge with 7 workers throttled two thirds of its players until it restarted. An evacuated edge kept
its quota too, and recoveries onto it took up to 5.7 s.

**Cause.** Only a probe raised or ended the quota. It ran on worker 0 alone, so it was omitted if it needed over half a core, as it does above
about 2.5 cores. It was also omitted at a low load.

**Fix.** All workers spin for the same share of their idle time, and the probe runs at any load. The quota ends near the workers' or the stated
supply, or after three successful steps at a low load. Only a stall lengthens the pause between steps, and a recovery without room shortens it.
Expiry by age would have made the players test a real quota, which [slow-servers.md](slow-servers.md) measured as worse.

**Cost.** An idle edge under a real, unstated quota spins for up to 0.3 s in every 5.8 s, and its workers do not block.

**Tests.** `CapacityEstimation.discards_an_inferred_quota_of_any_size_at_any_load`, and `TransientLimit.recoveries_are_admitted_after_stalls`,
of which 11 of 12 failed before.

**Open.** Under a lasting quota, players miss two or three refreshes in a row in 11 of 40 seeds of
`LimitedServer.halves_the_frame_rate_of_the_fewest_players_under_an_unstated_quota`, so that test depends on its seed. The capacity stays
constant in one trace; the suspected cause is the stall with which a quota answers a probe. No fix was tried.
`LimitedServer.known_issue_an_unstated_quota_*` shows it.
