# Content versions

**Problem.** The gate compares the frames of two edges. One changed sprite of 16x16 px therefore cancelled every handover of a drain, and the players froze for up to
633 ms when the edge exited. A new `compatibility_id` left them without frames. Those figures are from 25d9a97, and we did not repeat them.

| Option | Result |
| --- | --- |
| Relax the gate during an update | Rejected unbuilt: each player would see the look change at a handover, and change back at the next. |
| Choose the look per session, at its join | Rejected unbuilt: players beside each other would differ, and an old look could never be dropped while a session lasts. |
| Activate at a wall-clock time | Rejected unbuilt: twins would differ by their clocks' error. |
| Reuse the rules version | Rejected unbuilt: it never falls, so there would be no rollback, and art would need a restart of the logic tier. |
| **A version in the site registry, sent with each feed update** | Chosen. It costs 2 bytes per update. |

The version belongs to the state, not to the frame's tick, since a predicted frame cannot know of a later activation. Two twins with different state ticks then differ for those
few frames, as they do for any other change. We expected to need the version in the state hash, but the gate compares hashes only at equal state ticks.

The command has no counter against replays: an operator's request enters the log within 1 s or never. The leader checks the edges for a clear error, and the log checks again.
An edge that lacks the active version does not block an activation, so a fleet that was replaced wholly by a build without it can still start.
The command waits out one lease before it reports a refusal, since the log learns a restarted edge's build only then.

`simulator.ContentUpdate` changes the look every 1.1 s among 24 riders. No refresh is missed and no handover is cancelled. A build that ignores the version is rejected by the gate.
