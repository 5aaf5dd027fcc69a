# A handle of another account closed a session

**Found by** an independent model's test of the clients.

**Symptom.** The backend gave a closed session's id to another account. The former account connected with its unexpired token, and called `destroy`
before its join had ended. That closed the new holder's session.

**Cause.** Such a close also ends the incarnation that the handle would have replaced. The edge finds that one by an attach without a token's
fields, which the log exempts from the check of the account. An edge's refusal also named the holder's incarnation to any token of the session,
and that id suffices for a close.

**Fix.** That attach carries the account, which the client proves with an attach request. Without the proof, a token with an account closes only its
own incarnation. A refusal names the holder only to its own account.

**Cost.** A restarted application of 0.6.0 with an account, which calls `destroy` between its admission and its first frame, can leave the avatar until it expires.

**Tests.** `security.SessionOfAnAccount`, and `radios.Close.of_a_restarted_application_ends_the_session_at_any_time_after_its_admission`.
