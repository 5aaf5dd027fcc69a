# `simulate --scenario` applied faults differently from `run`

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** It passed without injecting a fault, ignored a restart's duration, and let a short fault end a longer
  one.
- **Cause.** The evaluation dropped the scenario's faults, a restart started the process at once, and only isolations
  were counted.
- **Fix.** The command checks the number of records. A restart's duration starts at the exit. `ActiveFaults` ends an
  effect only if no other fault needs it, and applies the remaining ones again.
- **Tests.** `faults.OverlappingFaults`, `runner.VerdictTest.simulate_reports_a_fault_that_was_never_injected`.
- **Cost.** None.
