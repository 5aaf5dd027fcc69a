# A node's fatal error is no JSON line

**Found by** two independent testers (models), after injected disk errors.

**Cause.** A node's last error is printed like any command's, as a plain line that starts with `error:`.

**Open.** No fix was tried. `operations.test_known_issue_a_fatal_error_is_logged_as_json` shows it.
