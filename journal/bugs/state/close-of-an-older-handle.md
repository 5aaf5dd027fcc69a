# Destroying an older handle closed its successor's session

**Found by** an independent tester (a model), before the release.

**Symptom.** A handle lost its uplink at its first attach request, and a second one joined and played. The uplink returned, and the
first handle was destroyed during its next attach request. The second one ended with `session_closed`, and its avatar was deleted.

**Cause.** For [a close before any admission](../client/destroy-and-pending-inputs.md), the edge took each holder that had started before the request's
cookie for a predecessor. Every probe renews that cookie.

**Fix.** The holder must also have started by the tick in the closing handle's incarnation id, which is that of its first attach request. No message changes.

**Test.** `Close.of_an_older_handle_without_an_admission_keeps_the_session_of_its_successor`. `PendingClose` now builds its incarnation id as a client does.
