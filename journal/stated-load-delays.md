# The client follows the edges' load delays

## Problem

An edge said only that it was preparing, so the client guessed from its earlier attempts how long a load may take. It abandoned a join's
load after 1 s and a recovery's after 1.3 s, and doubled these after each timeout. A load of 3 s gave joins of 6.1 s, two servers that never
load gave a recovery of 3.9 s, and no timeout [served both](bugs/client/recoveries-that-load-together.md). Meanwhile, `FRAMES_STOPPED` said
`frames_lost` or `no_capacity`.

With a pool of renderers, each edge states how long a further player would wait, and each stream its phase and remaining time.

## Options

| Option | Result |
| --- | --- |
| Keep the timeouts, scaled by the estimate | Not built. A timeout cannot know whether another server is better. |
| Leave whenever another server states 250 ms less | With empty pools and outdated estimates, the client moved between servers that were all as slow. A recovery with a load of 900 ms missed 1.3 s, and one past three servers that never load took 4.6 s. |
| **250 ms for a server with a ready renderer, and 1 s for one that must load too or has a penalty** | Chosen. The attach goes straight to that server, without a penalty for the one that is left. |

Three details matter:

- An edge's estimate starts again when it replaces an overdue load, so the client also counts the time since the first estimate has passed.
- The search widens while it waits. Otherwise a ready renderer beyond the four nearest sites was never found.
- Only a status from after the attach counts, since all players of a failed server have seen the same ready renderer.

A join or recovery prefers servers that state under 250 ms, even at a more distant site, and hands over from there later. `PreparationTimer`
and the search's memory of timeouts are deleted.

## Results

In the simulator, a recovery passes two, three or four servers whose renderers never load within 2 s, and awaits a load of 1.5 s within 2 s.
Joins beyond the pool wait for one load of 3 or 20 s, and report only `loading`. Each of the first four was an expected failure.

A recovery whose new server dies during a load of 1 s still exceeds 2 s if no server has a ready renderer, since it needs two loads in sequence.
