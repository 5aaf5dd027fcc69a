# `destroy` dropped inputs and left the avatar

**Found by** independent model testers of the client library and of earlier notes.

**Symptom.** Of three inputs before `destroy`, one was applied. After 8 s of suspension, during a join, beside a dead edge, or in a logic
outage of over 10 s, the session stayed open for 120 s.

**Cause.** Only a tick's first input leaves at once, and the close did not send the others. The close needed a live instance, and the edge
gave it up after 40 repeats, also if nothing could commit.

**Fix.**
- With pending inputs, the client sends `FinalInputs` three times in place of the release. The instance forwards them without the rate
  limit, and closes after the last one.
- The client also sends a `CloseRequest` to four sites. After 1 s, each submits an attach that cannot open a session, and a close, until the
  log rejects the attach. Both name the incarnation, so a replay harms no successor. The log's rules are unchanged.
- Repeats count only while the feed advances.
- The instance at first forwarded `FinalInputs` only in order, so each of the three rounds of a reversed backlog delivered one datagram. It now
  stores up to 256 inputs.
- A failed handle still leaves its session open, as a crash does. Closing it was tried and undone: an independent tester (a model) showed that one
  failure of a decoder then cost the player the avatar, since the application must destroy the handle.
- A restarted application's close named only its own incarnation, which held nothing until its resumption had committed. It now also carries the state
  tick of its first reply, and ends a holder that had started by then. Both ticks are the log's, so no clock error can end a successor.

A reviewing model showed that an incompatible handle then ended a live one, so only a handle that an edge has admitted does that.
That left the session open for two more round trips. One close now carries an attach request that cannot open a session. If the edge admits it or finds
only its epoch stale, the handle is compatible, and the cookie's age gives the tick. A new field would have changed the protocol's version.

**Limit.** A handle without a reply leaves its predecessor's session open. `destroy` waits for no reply, so that handle
knows neither the holder nor the cluster's clock. Its request could only say "close whichever incarnation", and a delayed or replayed copy, or
the `destroy` of an old handle that never connected, would then end a live successor. A lingering avatar is the lesser harm.
Inputs are still dropped if no instance is alive at `destroy`.

**Tests.** `InputDelivery.close_*`, `Close.*` and `CApiClusterTest.destroying_a_failed_handle_leaves_its_session_resumable`. The limit has `KnownIssue.close_before_the_first_reply_to_a_restarted_application_ends_the_session`.

**Cost.** Each leave takes four more handshakes and about eight more commands, which the log rejects.
