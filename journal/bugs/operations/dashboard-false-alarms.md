# The dashboard raised false alarms, and omitted true ones

**Found by** an independent model's test of the pages in Chromium.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A healthy cluster had "Without a picture: up to 1" in 1 to 2% of the samples, and 3 players were charted as 5 sessions. | The figure was the leader's session count less the sum of the edges' heartbeats, which are up to 2.5 s apart. | While every edge with a lease answers, the log bounds it: sessions without an instance, on an edge without a lease, or stalled. The chart never exceeds the leader's count. |
| After SIGTERM, a red banner named up to 16 lost sessions, and the edge then looked crashed. | The edge keeps its lease for up to 2 s after its exit, so that difference counted as its sessions. | Its last heartbeat announces the exit. It is then `drained`, here and in the error of `status`. |
| No banner while every edge drained. | No rule covered it. | A red banner with the remedy. |
| A suspended tab made an `edge_failed` freeze and a recovery. | The client did not know that its own pause had let the instance expire. | After 2 s without a refresh, a short freeze is `client_late`. After a suspension of 2 s, the replacement is reported as a join. The application's events are unchanged. |
| A freeze of 140 s was "60,000 ms". | An edge trusts a client for 60 s only. | It says "at least". |
| An unknown or oversized id had "Freezes: 0", and a slow lookup showed the previous player. | An empty result and an empty error looked like success. | Each has its own text, and a lookup first clears the result. |
| Local times stood beside UTC, and each redraw lost the focus. | | Times are in UTC, and a table with the focus pauses. |

**Rejected.** Raising an alarm only after several samples: at 250 handovers per second, every sample has a difference.

**Tests.** `ClusterView.counts_of_different_times_lose_and_add_no_session`, `ReportedFreezes.a_suspension_is_neither_a_failed_edge_nor_a_recovery`,
`ReportedFreeze.of_over_60_s_is_a_lower_bound`, `operations.test_dashboard_and_status_tell_drains_from_crashes` and `operations.test_backend_timeline_has_freezes_outside_handovers`.

**Cost.** An edge that crashes during a player's suspension causes no recovery in that player's timeline.
