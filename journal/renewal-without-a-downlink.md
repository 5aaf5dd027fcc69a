# A session expires although an edge hears its client

**Found by** an independent tester (a model).

**Symptom.** The downlink was out, or delayed by 3.5 s, for over 120 s while the uplink worked. All 4 players of an edge that restarted meanwhile
lost their sessions and avatars, and none of 4 at another edge.

**Cause.** An instance renews its session on uplink traffic alone. Without an instance, only a probe renews, and `HandshakeServer` requires its
address cookie to be younger than 3 s. Such a client gets no cookie, or gets it too late.

**Not fixed,** and no fix was tried. The cookie [keeps a replayed probe from renewing](early-session-expiry.md), so a fix needs another proof of
freshness that takes no reply and survives the edge's restart.

**Test.** `DownlinkOutage.known_issue_keeps_the_session_after_a_restart_of_the_edge`. Its control, `.keeps_the_session_beyond_the_session_timeout`, omits the restart.
