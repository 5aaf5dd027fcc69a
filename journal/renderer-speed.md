# Speed of the stand-in renderer

## Problem

At 1,000 sessions per core, a frame may take 16.7 µs, of which the network needs about 7. The aim for rendering was 3 µs.
The design study measured 3.1 µs for a simplified frame with warm caches; the first version of the real renderer took 30.

## Design

- The projection is cylindrical and snaps to whole pixels. Sky and skyline are then rows copied from one shared panorama,
  and reprojecting the history is one `memmove`. The price: roll and field of view are ignored.
- The ground is textured per pixel from tables of ground offsets, with three byte shuffles per vector.
- Sprites are prescaled to every size. One row is one 16-byte shuffle and blend.
- A session keeps 9.4 KB: an 8-bit luma history and about 100 bytes of other state.

## Changes

`rendering_benchmark`, 1,000 renderers in rotation, one core of an AMD EPYC virtual machine with AVX-512. Medians of 5
alternating runs, in µs per frame. Each row adds one change to the row above. The machine was heavily loaded, and single
runs varied by up to 35%.

| Change | Street | Tram | Crowd |
| --- | --- | --- | --- |
| Plain C++ | 30.3 | 34.9 | 34.6 |
| Pixel loops in Highway | 3.8 | 4.7 | 4.8 |
| Cull entities without branches before projecting them | 3.8 | 4.4 | 4.6 |
| Sort sprites by rank instead of `std::sort` | 3.6 | 4.3 | 4.4 |
| Prefetch the history while the scene is drawn | 3.1 | 3.3 | 3.9 |
| History blend and tone curve by table lookups | 2.8 | 3.5 | 3.7 |
| The same code with AVX2 only (3 runs) | 4.0 | 4.6 | 5.1 |

The gains of culling, sorting and the lookups are each within the noise. An earlier series on a quieter machine put the
first two in the same order (crowd: 5.2, 4.8, 4.3, and 3.8 with the prefetch). The final version took 2.7 / 3.1 / 3.5 µs
there, so the aim is met in the street and missed by up to a quarter on a tram and in a crowd.

## What failed

The first benchmark gave every session its own copy of the entities, 26 MB in all. Culling and sorting then showed no gain
(crowd: 6.8, 7.4 and 6.9 µs), presumably because cache misses on entities dominated. An edge shares one replica among its
sessions, so the benchmark now shares scenes and varies the view direction.

## What remains

Before the last change, a profile of the crowd showed projection of 64 entities at 23%, history and tone mapping at 21%,
sprites at 14%, the backdrop at 9% and moving the history at 6%. Projection is scalar, because entities arrive as pointers.
Untried: gathering them into vectors, and addressing the history as a ring to avoid the move.

One unit of `extra_cost` draws the backdrop four more times, which took 0.8 to 1.4 µs. `apply_input` takes 25 to 55 ns in
a small test world, with two lookups by id.
