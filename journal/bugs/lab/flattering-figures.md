# Figures flattered a run

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** A short fault had no impact, players that never joined gave a negative join time, and `report.html`
  showed 3 of 7,355 missed refreshes and blamed any nearby fault for the longest gap.
- **Cause.** The impact stopped at the record's end, every route added a join time, and the page showed a filtered count
  and guessed from per-second timelines.
- **Fix.** A gap that a fault explains counts whole. Only players that join have a join time. The report has
  `longest_gap`, with its site and cause, and the page counts every missed refresh.
- **Tests.** `runner.RunBreakdownTest.a_gap_that_outlasts_its_fault_counts_whole`, `history.JoinTime`,
  `history.LongestGap`.
- **Cost.** None. The headline freeze still omits late decodes, which the report gives separately.
