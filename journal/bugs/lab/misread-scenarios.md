# Scenarios were misread

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** Three link settings had no effect, an edge's disk restart never ended, `1.200` in a semicolon table
  became 1.2, an unknown codec validated, and an edit during the run changed the verdict of `check`.
- **Cause.** A round-trip trace overrode explicit outer values with zeros. A delivery trace always won over a bandwidth.
  The restart became a `kill` before its default duration applied. Both decimal marks were accepted in one file. The
  scenario was copied at the run's end.
- **Fix.** A trace zeroes only defaults, a later bandwidth replaces a trace, and position keys for one site are refused.
  A number that may have a thousands point is refused unless the file shows that points are decimal marks. `validate`
  and `simulate` construct an edge. `run --history` plays a copy, and `report` compares a digest of the scenario.
- **Tests.** `loadgen.LinkScenario`, `scenario.LoadScenarioTest`, `runner.VerdictTest`. `reads_the_optional_tables` had
  asserted the missing duration, and now asserts 0.
- **Cost.** A semicolon table whose only real numbers look like `1.200` must be rewritten.
