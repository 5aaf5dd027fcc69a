# Timelines had wrong lengths and causes, and omitted members

**Found by** an independent model's test of that area.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A gap of 3 s was 1.5 s at 30 Hz | The client counted its own refreshes, and all readers took each for a tick. | A missed refresh counts the ticks that became due with it. An interval beyond the slowest display's is the application's pause, and counts once. | `device.ReportedFreeze.has_its_length_at_any_refresh_rate` |
| A deleted token key was `network` | Edges answer no token that they cannot verify, so the client sees a tunnel. | The edge that gets the report knows when it deleted a key, and calls a freeze that began then `unknown`. So does a client that sites refused for most of it. The text of `network` now states the evidence. | `device.ReportedFreeze.of_a_deleted_key*`, `*refusals_prolong*` |
| Members without a `[[logic]]` table were skipped silently | The lookup knew only the configuration. | It takes the members from the newest status, and adds a note for each. | `operations.test_timeline_names_the_members*` |

Calling every silence `unknown` was rejected: tunnels are the common case, and the released definition names them `network`.

**Cost.** A real tunnel that starts within 2 s after a key's deletion, or spans it, is `unknown` too. Clients of 0.6.0 still report short freezes below 60 Hz.
