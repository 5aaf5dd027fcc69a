# Contradictions and gaps in the manual

**Found by** two independent models, of which one listed the manual's promises and one built a game from it. Each row was checked against the code or the cited measurement. All were errors of the text,
except the missing `backend_address`.

| Subject | What holds | Changed |
| --- | --- | --- |
| Frames of a diverged node | None is shown, since a node feeds only what a quorum has computed. | `client.h` |
| The README's promises | The known issues are exceptions too. | README |
| A crashed edge in the directory | It stays until `site remove`, or for 10 minutes if it has no table (`is_forgettable`). | `feed.md`; the changelog's rows describe their releases. |
| `destroy` before the admission | An edge with room closes the session if it answers in time. | `client.h` |
| Who tries a migration | Every member at its start, and a quorum before the activation | `game.h` |
| A lagging decoder | Beyond 64 waiting frames the client drops them, and replaces a decoder that is full or not ready. | `codecs.md`, `decoders.md` |
| 1 s without a frame, and the request timeout of 2 s | The first ends the stream, and the second the process. | `engines.md` |
| 8 incomplete requests, and 100 in a warm-up | They come in a row, and the edge waits at 8. | `engines.md` |
| 67 or 117 ms in a handover | 67 once the twin runs; 117 before, which is a known issue | `failures.md`, `radio-links.md` |
| An address change | Two round trips, which are within 4 ticks below 40 ms. Longer paths are a known issue. | The same |
| The rate of a backup | The recorded runs have 38 and 41 MB/s. | `operations.md` |
| 5 s after a quorum's return, and a restart of 20 s | 5 s is the checker's limit, which such a world violates. | `storage.md` |
| One dead voter of four | An interrupted change of the membership has two known exceptions. | `storage.md` |
| Directories of ff23b87 | They need the steps of their section. | Changelog |
| Failing seeds | The page listed the checks. A failure is a bug, and open ones are known issues. | `simulator.md` |
| Refresh rates | 10 to 1,000 Hz, declared or measured | `radio-links.md` |
| `cluster start` | `cluster up` | `rules.md` |
| Shared memory | Two directories: `twinrender-UID` is unused, and `twinrender-positions-UID` has the record. | Changelog |
| The browser's methods | Five of the C API's are missing. | `browser.md` |
| A migration's tick | That of the pause's start, so that the trial equals the activation. It stays, since stored logs replay so. | `game.h`, `integration.md` |
| Restored timers | They keep their ticks before format 9, and their remaining time from then on. | `feed.md` |
| A timer without an entity | It runs. `remove_entity()` cancels one, which was already stated. | `game.h` |
| A new login after `session_closed` | It may end the account's other device. | `client.h` |
| A page's credentials | The reply of `/v1/credentials` works too. | `browser.md` |
| `backend_address` | The tutorial and the packaged configuration have one now, and `raids.py` names a missing one. `tutorial_test.sh` logs in with it. | Both |
| An empty `taps.csv` | It means no taps, as in every release. The other tables cannot be empty. | `scenarios.md` |
