# A join that the rules rejected was reported as `session_closed`

**Found by** a model that read the code.

**Symptom.** If `open_session` threw, the application was told that its session had closed and that it needed new credentials.

**Cause.** Every attach without a session got that reason.

**Fix.** The reason is `join_rejected` if the session could have been opened. Rejections are no part of the state's hash.

**Test.** `RuleFailure.join_is_refused`, which had expected the wrong reason.
