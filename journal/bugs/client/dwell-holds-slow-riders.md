# The dwell held runners and cyclists

**Found by** a tester of [the fix for correlated errors](correlated-position-error.md), which caused it.

**Symptom.** With a precise receiver and sites 60 m apart, 27 to 40% of the handovers at 3 to 4.4 m/s were overdue.

**Cause.** Only a player who covers 105 m plus 1 m/s within 30 s counted as a rider, which takes over 4.5 m/s.

**Fix.** A track of 75 m and 14 s with a constant velocity counts too. [The options](../../site-selection.md#slow-riders-and-riders-who-stop) have the figures.

**Test.** `SelectionGuardsTest.runners_and_cyclists_among_sites_60_m_apart_are_not_overdue_with_a_precise_receiver`.

**A second fix.** A correlated error of 5 m bent the track too much, so up to 31% stayed overdue. [A test of the mean velocity](../../site-selection.md#a-test-of-the-mean-velocity) replaced the
corridor. `SelectionGuardsTest.runners_among_sites_60_m_apart_are_not_overdue_with_5_m_of_correlated_error` shows it.

**Open.** Riders who stop on a boundary still count as riders for 30 s.
