# Nothing reported a city in which nobody could play

- **Found by** independent models' tests of that area.
- **Symptom.** `status` exited with 0 once a fleet's edges had left. No alert named that, a city that drains, or engines that no longer start. A stopped node had no remedy.
- **Cause.** The checks held for an empty list of edges, and the alerts only looked at single nodes and excused every drain.
- **Fix.** `status` needs an edge that admits players. It and the dashboard name a missing fleet and failing renderers as an outage. The alerts `NoEdge`, `NoReadyEdge` and `NoRenderer` fire after one minute.
- **Tests.** `operations.test_status_and_the_dashboard_report_a_fleet_*`, `Outage.names_the_renderers_*`, and `alerts_test.py` with promtool.
