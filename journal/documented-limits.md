# Review of the documented limits

## Problem

Three faults that lost data or gave a wrong answer had been documented as limits. This review reads every warning, limit and
"not survived" row outside storage and the upgrade. A wrong result, data loss or leak under default settings is a fault,
unless it needs more failures than the cluster tolerates. The verdicts are model-labelled, and come from reading.

## Faults

| Page | Statement | Verdict |
| --- | --- | --- |
| Operations | Inputs between the save and the restore are in neither file | [Fixed](abandoned-commands.md) |
| Feed | With no majority the leader's hash decides; in a tie the leader keeps feeding; the log grows | [Fixed](one-world.md) |
| Integration | After a crash the session resumes; credentials open one session, once | Both were untrue after 180 s. An event now tells. |
| Security, feed | The log holds the centers of hotspots | Fixed: they stay on the edge, and a restore drops an old backup's. |
| Failures | A diverged replica's edges show its world for 0.3 s | **Remains**, now with an event. Acknowledgements and stored data are right. Removing it means feeding only verified ticks: a round trip more for every tap, and a stall whenever a majority is slow to apply. |
| Security | A session id links a player's addresses | [Fixed later](unlinkable-datagrams.md), except within one stream. |

## No faults

| Page | Statement | Why |
| --- | --- | --- |
| Failures | Full sites (2 rows), three failed drain requests, a slow feed, unlearned gaps, lossy radios (3 rows), silent sites, a rebooted voter, a stalled disk, dead feed nodes, an input flood, slow or stalled machines (3 rows) | They cost frames or time. Inputs wait. |
| Radio links, overload, README | Every limit | The same |
| Failures | A majority diverges; most disks are lost | More failures than tolerated |
| Failures | A session expires after 120 s without a radio | Its intended end, with an event and `close_session` |
| Failures | A crashed application's unacknowledged inputs apply at most once | Nothing was confirmed. |
| Feed, protocol, integration, configuration, scenarios | Size, rate and queue limits | An error, or a dropped command that its sender repeats |
| Integration | A handle keeps 4,096 events | Only if the application does not poll |
| Integration | Two reconnecting processes replace each other | Each gets an event, and the manual forbids it. |
| Integration | Rules cannot be deactivated; a build without old rules cannot restore their backups | A refusal with its cause |
| Integration | The determinism check has few payloads | State hashes catch the rest. |
| Gate | A missed tap matches later; the blend and F ignore chroma; warm-up times | The state hash and the chroma limit cover them. |
| Gate | Lossy cells dilute a small defect | Not the default codec, and the state hashes must still be equal |
| Operations | A restarted edge is not paused; a timed-out voter stays a learner; logs are dropped or not rotated | Visible in `status` or the log |
| Operations | Logs name session ids and sites | They stay with the operator, and hold no position. |
| Operations, configuration, security | No forward secrecy or single revocation; renewal keeps keys; edges hold the token keys | They need a compromised key or node. |
| Security | Handshake nonces and forgery attempts are not counted | The default token expires first. |
| Security | Headroom claims and floods | They cost time. |
| Configuration, dashboard | Plain HTTP; the demo player is visible | Loopback, and off, by default |
| Running, scenarios, simulator, deployment | Files are replaced | Only with `--force`. A purge keeps data and keys. |
