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
- After an exception, the network thread had ended and nothing sent the close. The destructor now sends it, at the last time that the clock gave.

**Limit.** A handle that has not yet requested the session leaves its predecessor's open. `destroy` waits for no reply, so that handle
knows neither the holder nor the cluster's clock. Its request could only say "close whichever incarnation", and a delayed or replayed copy, or
the `destroy` of an old handle that never connected, would then end a live successor. A lingering avatar is the lesser harm.
Inputs are still dropped if no instance is alive at `destroy`.

**Tests.** `InputDelivery.close_*`, `Close.*` and `CApiClusterTest.destroying_a_failed_handle_closes_its_session`. The limit has `KnownIssue.close_before_the_first_request_of_a_restarted_application_ends_the_session`.

**Cost.** Each leave takes four more handshakes and about eight more commands, which the log rejects.
