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
