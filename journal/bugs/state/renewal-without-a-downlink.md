# A session expires although an edge hears its client

**Found by** an independent tester (a model).

**Symptom.** The downlink was out, or delayed by 3.5 s, for over 120 s while the uplink worked. All 4 players of an edge that restarted meanwhile
lost their sessions and avatars, and none of 4 at another edge.

**Cause.** An instance renews its session on uplink traffic alone. Without an instance, only a probe renews, and `HandshakeServer` required its
address cookie to be younger than 3 s. Such a client gets no cookie, or gets it too late.

**Options.** The cookie [keeps a replayed probe from renewing](early-session-expiry.md), so a fix needs another proof of freshness that takes no reply and survives
the edge's restart. A rising `send_time` would let a recording be replayed slowly at each edge in turn. The tick clock is common to all edges, and a client extrapolates it.

**Fix.** After 1 s without a frame or a timely reply, each probe carries the tick time of its expected arrival, as a cookie with the value 0. An edge with a current feed
renews unless that is over 3 s old. It accepts a time in the future, since a cold restart sets the clock back. The layout is unchanged: an earlier edge sees an invalid
cookie, and an earlier client sends none.

**Cost.** Such a client causes one renewal per second at each edge that it probes. After a cold restart or copy, a recorded probe can renew its session for as long as the
clock went back, within its token's lifetime.

**Open.** A client that has never had a reply has no estimate, and that of a device whose clock stopped in a suspension is too old.
`DownlinkOutage.known_issue_*` shows the first.

**Tests.** `DownlinkOutage.*`. The five that restart or kill the edge were seen to fail without the fix.
