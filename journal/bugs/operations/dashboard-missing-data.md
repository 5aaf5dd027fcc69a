# The dashboard was green while players had no picture

**Found by** an independent model that used the dashboard in a browser.

**Symptom.** After an edge died beside full neighbors, or all edges died, the player tiles showed 0 in green, without a
banner. The outage was later attributed to `network`. Smaller faults: an isolated edge's recovered players counted
twice, red could turn green without amber, a new dashboard claimed 5 minutes, the banner counted the file's voters,
`edge_failed` had no color, a rejected twin had green scores, and taps without a session applied later.

**Cause.** Every figure was a sum over the edges that answered, so a missing edge contributed zero. `TwinrenderNoLeader`
likewise needed a logic node that answered.

**Fix.** The view compares the edges' sessions with the leader's, and records whether each sample is complete. Green
needs complete data. `status` and the banner report a tier that feeds no edge. `TwinrenderSessionsUnserved` is new, and
`TwinrenderNoLeader` fires without any series. Making every session without an edge red was rejected: a city always has
devices that vanished within the last two minutes.

**Test.** `test_dashboard_is_not_green_for_players_without_an_edge`, `ClusterView.sessions_and_voters_follow_the_log`
and `alerts_test.py`.

**Cost and limits.** A large cluster's tiles are mostly gray instead of green. [Three false figures](false-freeze-metrics.md) remained.
