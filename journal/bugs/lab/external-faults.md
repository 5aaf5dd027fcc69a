# `report --faults` was trusted blindly

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** Any row excused every dead host. Learners named `logic:N` counted as voters. A fault that was active when
  its host was killed never ended.
- **Cause.** `check_hosts` tested only whether the table had rows, nothing validated them, and a killed invocation kept
  its last checkpoint.
- **Fix.** A dead host needs a row of its own that lasts to the end. Actions, targets and times are validated, and
  learners are resolved. An open record ends at its host's next invocation.
- **Tests.** `runner.VerdictTest`.
- **Cost.** Tables with free-form actions are refused.
