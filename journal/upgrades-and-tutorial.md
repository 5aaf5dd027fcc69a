# The upgrades and the tutorial, tried as written

**Problem.** The tests open archives that the releases once wrote, but nobody had followed the changelog from a running release, and the tutorial had not run from the
packages. A model did both on real processes, on one machine whose cores were oversubscribed several times. The runs show function, and nothing about freezes.

## Upgrades to e6bce1f

Each release was built from its commit, and ran two edges with three voters (the stand-in game) and with five (its own `lanterns`). Twelve players rode and tapped for
39 s, so each log had a snapshot and later entries. The edges and then the voters got SIGTERM during play. No release in between was installed.

| Check, in both clusters | ff23b87 | 7415513 | fff7454 | 25d9a97 |
| --- | --- | --- | --- | --- |
| Applied inputs, equal on every voter before and after, like the sessions, members and sites | 2,420 and 2,421 | 2,550 and 2,537 | 2,533 and 2,524 | 2,545 and 2,583 |
| Ticks at which both releases, on copies of the data, had equal counts of entities, sessions and inputs | 257 and 211 | 24 and 203 | 17 and 52 | 36 and 229 |
| Seconds until all voters were ready | 0.7 and 1.5 | 1.7 and 2.4 | 1.3 and 1.8 | 1.2 and 2.3 |
| Seconds to grow to six voters during play | 2.0 and 0.8 | 5.8 and 1.5 | 5.7 and 1.4 | 5.1 and 2.2 |
| Its backup restores 12 sessions, in the upgraded cluster and in a new one | It has none. | Yes | Yes | Yes |
| Its examples build unchanged, without a warning | Yes | Yes | Yes | Yes |
| Its `play` hands over: rebuilt, as the old binary on the new library, and beside two dead voters | Yes | Yes | Yes | Yes |

No sampled tick differed, no replica halted, and the six voters had one state hash. Four of the comparisons of counts were repeated one at a time, since eight at once had shared no sampled tick.
Credentials of fff7454 and 25d9a97 stayed valid. The histories of the growth broke no promise but that on freezes, with one missed refresh at p99 in 2 of the eight. The desktop example was built, but not played.

The changelog had not said that an older release upgrades directly, and its first step needed a command that ff23b87 lacks. Both are corrected.

## The tutorial

The five packages of `scripts/package.sh` were installed on an overlay of the system directories, in a network namespace. The tutorial's commands were extracted from the page, and ran twice.

| Step | Result |
| --- | --- |
| 1 to 4 | They work as written. |
| 5 | Every promise held on eight cores with 8% of stolen time. On the oversubscribed cores, one of 40 handovers froze and the command exited with 1. Several guards print `FAIL` even in the good run, which the page now explains. |
| 6 | Six voters bootstrapped and restarted as the user `twinrender`, a player handed over, and a backup was taken. `status` exits with 1 during the bootstrap, which the manual now says. |

**No systemd ran.** `systemd-analyze verify` accepts the units with the tutorial's drop-ins, and their commands were started directly, so the sandbox is untested with engines. No Prometheus loaded the alert rules.
