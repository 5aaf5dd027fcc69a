# Standing players oscillated if their position error drifted

**Found by** an independent model's test of handovers.

**Symptom.** With an error of 15 m and a time constant of 5 s, 16 of 20 players on a boundary handed over two or three times in 30 s.

**Cause.** The dwell radius was 7 times the noise, which three consecutive fixes measure. That is 4 m for such an error, so its drift counted as travel.

**Fix.** The radius assumes a drift of at least 15 m, and grows at a walking speed. Scenarios have
`position_correlation_s`, and the `boundary` preset uses it. [The options](../../site-selection.md#correlated-errors) have the figures.

**Tests.** `SelectionGuardsTest.*correlated_error` and `Boundary.damping_ends_the_ping_pong_with_the_correlated_error_of_the_preset`.

**Cost.** A player with a precise receiver is held for 105 to 135 m instead of 35 m. Trams among sites 30 m apart are 3 to 4% overdue instead of 0%.
