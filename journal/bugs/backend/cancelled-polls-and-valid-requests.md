# Cancelled polls blocked readers, and valid requests were refused

- **Found by** an independent model's test of failures that other projects have reported.
- **Symptom.** After 16 cancelled long polls, every read got 503 for 8 s. `3600.0`, `null` for an optional field and the scheme `bearer` were refused, and a 404 had no body.
- **Cause.** A poll held its slot until `wait_ms` ended, without looking at its socket. Integers were parsed from their JSON text, and the scheme was compared as a part of the secret.
- **Fix.** A waiting poll checks its socket every 25 ms, and cancels its query in `BackendServer` once its client has gone. It ends with a valid empty page. A first version polled in parts of 50 ms, each of which committed a barrier if the poll had no cursor. Letting further readers wait 200 ms for a slot was undone: they took all threads, and logins needed 224 ms. A number with a decimal point counts if it is
  a whole one below 2^53, since a larger one may be another account's rounded id.
- **Cost.** The thread of a waiting request wakes 40 times per second.
- **Tests.** `BackendServerTest.cancelled_poll_*`, `test_cancelled_polls_free_their_slots`, `test_integers_may_have_a_decimal_point_and_optional_fields_may_be_null` and `test_only_the_authorization_scheme_is_case_insensitive`.
