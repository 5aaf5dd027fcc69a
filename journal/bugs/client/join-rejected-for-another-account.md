# A token of another account ended with `join_rejected`

**Found by** an independent model's test as a game studio.

**Symptom.** A login that named an open session and another account ended with `join_rejected`, which blames `open_session`, although no rule had thrown.

**Cause.** The state gave both rejections one reason.

**Fix.** It is `session_replaced`, since another handle holds the session and a retry does not help. Released clients know that reason.

**Test.** `BackendStateTest.token_of_another_account_cannot_take_over_a_session`, which had expected the wrong reason.
