# A worker deferred sessions while it caught up with a quota's stalls

**Found by** `halves_the_frame_rate_of_the_fewest_players_under_an_unstated_quota` with seed 14300000, after an unrelated change had shifted the simulator's random latencies.

**Symptom.** Six players at 30 frames per second missed two refreshes in a row.

**Cause,** from a trace of every frame. The allowance exceeded the quota, and stalls of 10, 14, 14 and 6 ms followed, 100 ms apart. A stall's backlog defers nobody for 250 ms, but only
the stall before the backlog counted. Deferral thus began 50 ms after the last stall, although frame rates had fallen and the backlog was shrinking. The oldest sessions then
caught up their whole lead, and the frames of the limited ones waited for 16 ms more.

**Wrong guess.** The limit of 12 unrequested ticks was suspected, since the seed passes without it. The late frames all had their requests.

**Fix.** Each further stall before the deferral's start restarts those 250 ms, up to 500 ms in all.

**Tests.** That test, and `FrameOrder.follows_the_deadlines_after_a_further_stall_but_not_while_stalls_keep_recurring`.

**Cost.** An overload with recurring stalls affects all sessions for up to 250 ms longer.

**Open.** Seed 256, the only one of seeds 1 to 400 that failed before, has another cause and still fails. After the stall that confirms the quota, the pacer's full bucket causes one more of 6 ms, which
makes frames of the remaining backlog too late. A pacer without credit for a stall [was worse](quota-probe-stalls.md).
