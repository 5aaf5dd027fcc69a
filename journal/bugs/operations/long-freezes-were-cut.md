# A timeline cut long freezes

- **Found by** an independent model's test of that area.
- **Symptom.** A freeze of 140 s showed as "at least 60 s". After a shorter one that was reported with it, it showed as the rest of those 60 s, and as exact.
- **Cause.** An edge limits reported freezes to the elapsed time, so that one client cannot inflate a fleet's figures. The timeline had only that limited count.
- **Fix.** The edge keeps the removed refreshes in `uncounted_refresh_count`. Timelines and logs add them, and totals do not. A false report thus changes only its sender's rows.
- **Tests.** `timeline.ReportedFreeze`. `SessionLimits.reported_freezes_are_bounded_by_the_elapsed_time` is unchanged.
- **Cost.** One field, which is absent if it is 0. An edge or a logic node of 0.6.0 drops it.
