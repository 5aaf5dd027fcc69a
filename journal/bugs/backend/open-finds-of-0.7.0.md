# Open find: a session id is locked out after the upgrade from 0.5.2

**Found by** an independent model's test of the operator's tools, on real processes, in three of three runs.

**Symptom.** A player was in the world at the upgrade, and its next tokens have an account. It gets `join_rejected` for 120 s, and then `session_closed`,
although each token has another expiry. By reading, that ends after about 180 s. A session that opened on 0.6.0 played after 132 s.

**Suspected cause.** A session of an earlier release has no login, so `LoginTable::close_login` keeps nothing, and `is_new_login` is false.

**Proposed fix.** Take any token for a new login if a tombstone has none, and let the first token set such a session's account. Both need a new log format.
None was tried.
