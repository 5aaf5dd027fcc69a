# Nodes that served nobody had no condition

**Found by** a model that tested the operator's procedures.

**Symptoms.** An edge stayed ready after `site remove`. Edges whose game had another `view_range_cm` got no feed, and only a counter
of malformed messages rose. A rule that threw appeared only in a field of the status.

**Causes.** `SiteRegistrar::is_listed` ignored the removal, and no condition covered any of the three.

**Fix.** The conditions `site_removed`, `incompatible_edge` and `rules_threw`. A removed edge is not ready. The logic node reports the
view range, because it alone knows both values.

**Tests.** `test_a_removed_edge_is_not_ready`, `LogicNodeTest.reports_an_edge_with_another_view_range_while_it_is_connected` and
`NodeConditions.rule_failure_is_reported_for_ten_minutes`.
