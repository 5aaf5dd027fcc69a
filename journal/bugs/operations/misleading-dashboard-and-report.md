# The dashboard and the run's summary misled

| Symptom | Cause | Fix |
| --- | --- | --- |
| `site remove` of a dead edge ended the alarm while its players had no picture. | Sessions without an edge counted only while a listed edge was silent, since they may belong to devices that were switched off. | The leader counts the sessions whose displayed instance is on an edge without a lease. A device that is switched off has no instance after 6 s. |
| After a complete recovery, a red banner named no server and the tile said "unknown". | Any silent edge made the figures unknown. | The same count. The banner names the servers, and is amber if no session depends on them. |
| Refused joins appeared nowhere. | A client that sees only full edges sends probes, and never an attach request. | The edge counts the sessions whose overflow claim it cannot serve: `joins_refused`, a metric and the banner. |
| `run` printed "Recoveries 253" and "Worst freezes 16.7 ms", and report.html 56 recoveries and a gap of 2,933 ms. | The former were gaps at edge faults and handover freezes. | Both outputs have the same figures under the same labels. |
| The table listed 16 of 28 recoveries. | An edge keeps its last 16 attempts. | It states both numbers. |

The first version counted a session only if *all* its instances were on such edges. That missed players who retry on an edge that they cannot use.

**Not fixed.** The dashboard still lacks the reports that an edge received after its last reply, at most about 1.5 s of them. It used to claim complete counts, and now marks
them as possibly incomplete. Clients could repeat their last reports after a recovery, but the dashboard sums counters, so it would need an id for every report in order
to discard those that it has counted.

**Tests.** `tests/operations/incident_pages_test.py`, `dashboard.ClusterView` and `logic.SessionExpiry.a_session_is_orphaned`.
