# Stereo

## Problem

A client had one pose and one symmetric field of view. A headset needs a camera per eye with four border angles, and it must share a
cluster with phones. A mono session was to keep its bytes and its CPU time.

## Options

The first four were compared on paper, and only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Both eyes in the mono frame, at half the resolution | It needs no new buffer or codec, but gives the device with the wider view half the pixels per eye. |
| One stream per eye | It needs four decoders in a handover and eight with second renderings, and the eyes could miss or switch separately. |
| The service calls a mono renderer twice | An unchanged game would mix both eyes in its temporal history, and cannot draw an asymmetric frustum. Such a game refuses instead. |
| **One picture of twice the height** | Chosen. The transport, the decoders and the playout see only a larger frame. |

- **Above each other, not side by side.** Each plane of an eye is then contiguous, so the blend and the resampler work in place. The `inter`
  codec's one shift per frame, which is mostly horizontal, also fits both eyes without a seam.
- **The eyes are fixed per handle, and travel in the attach request.** Updates, pose histories and frame headers keep the head's pose, so
  prediction and second renderings are unchanged. Its `field_of_view` carries the margin. The edge and the client derive both cameras with
  one function. Per-frame eyes would have cost 40 bytes in every update and header.
- **`set_eyes` is a function**, since a field appended to `twinrender_settings` would break a released application's binary.
- **A refusal, not a flag in the status.** A flag would have lengthened every probe's reply, also for mono clients.
- **The gate and the blend run per eye.** On the whole picture, 2 levels of exposure in one eye pass the lossless gate as a mean of 1, and a
  mask that covers one eye passes as half of the frame. `StereoGate` asserts both.
- **Capacity counts views.** Reservations and the counters from which the cost is measured take 2 for a stereo instance, so the controllers
  are unchanged. It is exact for pixels, and the measured mean absorbs the rest.

## Failures

- An edge that had measured room for one view never admitted a stereo session again, and without frames nothing corrected that estimate.
  An empty edge now has room for one instance of either kind.
- The page first kept its mono client until the stereo one had resumed the session, since closing ends the session. On a busy edge, the idle
  instance then blocked its own successor with `no_capacity` for as long as the test ran. `release_session` ends a handle without its session.
- WebXR's pose is already predicted, so reprojecting it to a later display time would predict twice. The page treats it as the present.
- A test with a defect of 2 levels in one eye handed over. The sites' own gamma errors had cancelled part of it, so it now uses 3.
- Reading the reprojection again found only that `twinrender_reproject_pixels` accepted buffers that overlap partly, and that the shaders
  mirrored a point behind the frame's camera.

## Results

Simulated rush hour with 100 players for 40 s, seed 78, and eyes of 128x72 px. The simulator charges a stereo frame the CPU time of a mono one,
apart from its bytes.

| Codec | Stereo players | Handovers, none cancelled | Freeze p99.9 | Flicker p99 | Bytes per frame |
| --- | --- | --- | --- | --- | --- |
| `inter` | 0% | 49 | 0 | 0.35 | 783 |
| `inter` | 25% | 48 | 0 | 0.35 | 1,008 |
| `inter` | 100% | 48 | 0 | 0.36 | 1,728 |
| `h264` | 0% | 48 | 0 | 0.22 | 1,157 |
| `h264` | 100% | 48 | 0 | 0.26 | 3,394 |

The `faults` preset with 40 players, seed 5 and reprojection broke no promise but that on freezes. Its CPU quota froze 25 of 109 handovers for up to
283 ms with 50% stereo players, and 24 of 135 for up to 183 ms without any.

Real processes ran only on four cores that lost 44 to 49% of their time, so these runs show nothing about freezes, and little about CPU time.

| Run | Result |
| --- | --- |
| 300 mono players, three times each, before stereo and with it | 340 to 347 and 345 to 371 sessions per edge core; 915 to 1,059 and 913 to 1,010 bytes per frame. The second build had other changes too. |
| 100 players, of whom 0 and 25% are stereo | 155 and 119 sessions per edge core, 913 and 1,065 bytes per frame, 31 and 30 handovers, a freeze p99 of 0 and 50 ms |
| `play_stereo` at 72 and 90 Hz beside `play`, five times, with H.264 at 256x144 px per view | All 5 mono and 8 of 10 stereo rides handed over, two of the latter with freezes of 28 and 44 ms. The other two printed no handover within 30 s. The edges refused some handovers with `no_capacity`. |

Those rides were repeated at e6bce1f with one worker per edge, and with line-buffered output, since a timeout discards what a piped example has printed. They point to admission, and to no
defect of stereo. The two first rides left no log, so that is an inference.

| Cores | Capacity in views | Stereo rides that handed over within 30 s | Mono rides |
| --- | --- | --- | --- |
| Eight of their own | 11 or 12 | 10 of 10, without a freeze | 5 of 5, three after a refusal |
| Shared, at a load average of 100 | 3 to 9 | 2 of 10 | 5 of 5 |

Each of the eight failed rides was refused with `no_capacity`, as a join or as a handover. The three players need five views, and a stereo instance needs two at once, so it is refused first.
Six handovers were also cancelled on the shared cores, four of them by the gate.

The stand-in game resamples its panorama to a perspective, which makes it a poor model of an engine's cost. CPU time from `rendering_benchmark`, on a
loaded host:

| Frame | 128x72 px per view | 640x360 px |
| --- | --- | --- |
| Mono at 90° | 2.7 µs | 0.68 ms |
| Mono with a margin, at 107° | 23 µs | 3.6 ms |
| Stereo, first version | 265 µs | 11.0 ms |
| Stereo, with linear spans within a tile, and at 640x360 px smaller tiles | 145 µs | 5.7 ms |

A model looked at a handover's frames and at the emulated headset's screen. Both eyes show the same scene, displaced by their asymmetric borders,
and the horizon stays level under a roll. With the whole playout delay and no second renderings, the margin reaches its 80°, and the picture is visibly soft.
