# A client that missed over six restores reported a rollback

- **Found by** an independent model's test of that area.
- **Symptom.** A session that every backup contained, and that then expired, ended with `session_rolled_back`.
- **Cause.** The state and a handshake reply listed six restores, and a join before them counted as lost.
- **Fix.** From format 9 on the state keeps 1,024. A request states the client's first tick, and the reply keeps the restore whose backup has that tick, in place of newer ones. An omitted
  range leaves a bound, so a reply never shows a lost tick as kept. A new reason `unknown` was rejected: released applications reconnect only after `session_rolled_back`.
- **Tests.** `MissedRestores`, which also has real losses behind up to 12 restores, and `protocol.HistoryId`.
- **Cost.** One field in a request's padding, and about 16 bytes of state per restore. Before format 9, and with a client or edge of 0.6.0, the limit of six remains.

**Not changed.** After a cold copy, a restarted edge may answer seconds before those that kept running. Its ticks are behind the client's frames, no client may move the cluster's clock,
and nothing tells that another edge will. The handle must end so that a new one connects, and cannot know whether it has lost an input. `client.h` claimed a loss, and now says that it is unknown.
