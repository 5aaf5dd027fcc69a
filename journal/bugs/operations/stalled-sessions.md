# The dashboard was green while an edge's replies were dropped

**Found by** a model that tested the operator's tools.

**Symptom.** A proxy dropped an edge's datagrams, or only the large ones, for 30 s. No player had a picture, and every session counted as served.

**Cause.** The clients' updates kept their instances alive, and a client reports a freeze only when it ends.

**Fix.** An edge counts the sessions whose updates have named no newer decoded frame for 1 s. The dashboard counts them like sessions
without an edge, so its tile is not green. They do not make it red, since a city always has some phones in that state.
`TwinrenderSessionsStalled` fires if they are most of an edge's sessions.

**Tests.** `StalledSession.is_counted_while_its_frames_do_not_reach_the_client` and `ClusterView.sessions_and_voters_follow_the_log`.
