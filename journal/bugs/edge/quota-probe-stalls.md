# The quota probe cost players at 30 frames per second a frame

**Found by** a model that ran `halves_the_frame_rate_of_the_fewest_players_under_an_unstated_quota` with other seeds.

**Cause,** from a trace of every load sample. The probe's stall was meant to last 9 ms, and lasted up to 16:

1. The probe's load was computed from the sessions' median load, which is 4% below the mean if frames cluster. The measured quota is up to 3% too high.
2. A stall below the threshold left a backlog, which added to the next period's excess.
3. The backlog of the stall counted as a lack of capacity, so rate-limited frames waited behind frames with later deadlines.

**Fix.** Each row includes the kept ones above it.

| Change | Seeds that fail, from 14300000 |
| --- | --- |
| None | 8 of 40 |
| The mean load after a pause, and the probe yields to a backlog | 3 of 40 |
| The pacer earns no credit during a stall (rejected) | 27 of 60 |
| The first step raises its load gradually | 6 of 100 |
| The mean load in every step | 6 of 100 |
| The backlog of a stall of over half a tick, instead of one tick, defers nobody for 250 ms | 1 of 100 |

**Test.** That test, which now has six seeds. Nothing was measured on real processes.

**Cost.** The end of a quota is found 0.3 s later. An overload that begins within 250 ms of a stall of 8 to 17 ms affects all sessions for that time.

**Open.** The remaining seed had measured 0.311 for a quota of 0.3, and stalls below 20 ms never lower a measurement (`LimitedServer.known_issue_an_overestimated_quota_*`).
