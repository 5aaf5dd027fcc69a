# `check` passed runs that `report` failed

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** `check` passed a run in which a node crashed. A killed host's capacity violation vanished.
- **Cause.** Process failures, suspended players and corrupt frames existed only in memory. Load logs were converted at
  the run's end, and no samples counted as no load.
- **Fix.** The history has a `failures` table and two frame columns. `LoadLogCollector` appends samples at each
  checkpoint; converting whole logs each second would have been quadratic. An edge that serves for 5 s without a sample
  violates `history`. That rule first applied to every history, but one from `loadgen` alone has no samples, so it
  applies to those of `run` and `report`.
- **Tests.** `runner.VerdictTest`, `history.Excuses/PromiseTest` (`corrupt_frame`).
- **Cost.** 4 bytes per frame row.
