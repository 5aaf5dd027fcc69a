# Reprojection

## Problem

With a recorded head, the view error was 3° at p99 on the reference link and 7° with 40 ms blackouts. A 72 or 90 Hz display repeated
frames with their old pose, and the library left the correction to each application.

## Design

- **A 3x3 matrix is the interface.** A rotation of a pinhole camera and a shift of a panorama are both homographies, so one shader line
  and one resampler serve both. The resampler takes no handle, so it runs outside the lock and on any thread.
- **Per view.** The call has a view index, and the matrix is built from four frustum borders, so an eye with an asymmetric field of view
  changes no caller. A request carries the head's pose, to which per-eye fields can be appended.
- **The margin is proportional to the lead.** A design study modelled 3° per side for 99% of the frames at a pose age of 36 ms, and 11°
  horizontally and 17° vertically at 136 ms; that was not repeated. Square pixels give the vertical only 9/16 of the horizontal margin,
  hence 240°/s. First and second renderings each have their own margin.
- **The stand-in game samples up to four views of a quarter turn**, on a grid that is fixed in the world. A turn thus still shifts the
  image by whole pixels, which the lossless codec needs. Its image is up to half a pixel from its pose, 0.4° at 128x72, and it has no
  roll. The displayed view error compares poses, and includes neither.

## Results

Simulated, with the recorded head, 40 ms blackouts, second renderings and 200 players for 60 s.

| Projection | Displayed view error p99 | Uncovered frames |
| --- | --- | --- |
| Equirectangular | 0.12° | 0.16% |
| Perspective, with roll | 0.12° | 0.07% |

On real processes, 400 players ran for 25 s with seeds 4211 to 4213, on an overloaded host. The load generator lagged by 118 to 163 ms at
p99, about 4% of the refreshes were missed, and under 1% of the frames had a second rendering, so the rendered view error was 13°. The
displayed one was 0.12 to 0.13°, and 0.46 to 0.61% of the frames were uncovered. These runs show nothing about freezes.

CPU time from `rendering_benchmark`, on a loaded host:

| Step | 128x72 | 640x360 |
| --- | --- | --- |
| The matrix | 0.24 µs | 0.24 µs |
| Resampling | 160 µs before vectorization | 2.1 ms; 3.8 ms before vectorization |
| The stand-in's rendering at 90° and at 107° | 3 and 24 µs | 0.8 and 3.7 ms |

Evaluating the matrix once per 16 samples took 2.6 ms, and was dropped for the exact version. The four taps are scalar loads, so the
resampler is far from the memory's limit; a display of 1080p needs the matrix and a GPU.

Reprojected frames were compared by eye, by a model, with renderings at the displayed pose. Buildings, sprites and the ground coincide.
At 128x72 the picture is visibly softer, the score and the reticle move with the correction, and an uncovered border shows as streaks.
