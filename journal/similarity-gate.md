# The similarity gate and the blend

## Problem

A switch is invisible only if the twin shows what the source shows. Twins are never bit-identical, so the gate needs a
tolerance that accepts a healthy twin and rejects a faulty one, and the switch must hide what the tolerance lets through.

## Gates

The design study chose the thresholds with a floating-point model renderer. We kept them unchanged and repeated the study
with the C++ renderer (`gate_experiment`: 600 seeds in 3 surroundings; the full tables are [below](#measurements)).

Faulty twins accepted, % (design study / repeated):

| Gate | Missing sprite | Missed tap | One tick behind | Exposure | Chroma | Half resolution |
| --- | --- | --- | --- | --- | --- | --- |
| Mean SSIM ≥ 0.95 (not repeated) | 100 | 100 | 65.5 | 100 | 100 | 24.5 |
| PSNR ≥ 40 dB (not repeated) | 88.8 | 36.5 | 40.3 | 3.8 | 100 | 0 |
| Mean luma only | 100 / 99.2 | 100 / 95.4 | 100 / 100 | 0 / 0 | 100 / 100 | 100 / 100 |
| Worst window SSIM only | 16.2 / 0.1 | 0.3 / 0 | 2.7 / 0 | 100 / 100 | 100 / 100 | 0 / 0 |
| Difference limits only | 1.2 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 100 / 100 |
| Both, 1 frame | 3.5 / 0.4 | 0.7 / 0.1 | 4.2 / 4.9 | 0 / 0 | 0 / 0 | 0 / 0 |
| **Both, 6 frames** | 0.8 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |

No gate rejected a healthy twin, or one with noise of ±1 level. SSIM misses exposure and chroma, and block means miss
blur, so the gate needs both.

Two columns are easier than in the design study. Our missing sprite is the nearest one in view, where the study's was
always 3x3 px. Our reticle moves every 4 ticks, so a delayed stream differs even in a still scene.

## Blends

Flicker p50 / p99 for a cold twin at the moment the gate opens:

| Method | Design study | Repeated |
| --- | --- | --- |
| Hard cut | 1.24 / 1.37 | 1.21 / 1.46 |
| Cross-fade, 16 ticks (needs both streams) | 0.22 / 0.25 | not repeated |
| Global offset, 16 ticks, without dither | 1.00 / 1.00 | not repeated |
| **Global gain and offset, 16 ticks, with dither** | 0.23 / 0.32 | 0.32 / 0.47 |

Gain and offset stays well below 1 and needs only the twin. It cannot replace the gate: without one, a cold twin's F is
27 on a hard cut and still 5.2 with the blend. After a full warm-up the blend matters mostly in the tail: a hard cut has
F = 0.33 / 1.08, above 1 in 1.8% of switches, and the blend 0.24 / 0.34.

`predict_flicker` works on block means instead of simulating 17 frames. For a warm twin it gives 0.24 / 0.33.

## Pairs that cannot be compared

A pair has no scores if its states or poses differ, or if a lossy stream has no signature for that tick. We suspected that such
pairs counted toward the six matches, since `is_match` was true for them. They did not, and none could be the pair before the
switch. But any pair whose source was late kept the count, also when the twin had the older state or pose: five matches, any
number of a lagging twin's frames and one more match opened the gate. Such a pair now restarts the count. In the three runs
below, that changed no figure.

## Ticks without a frame

An edge passed only rendered ticks to its renderer. At 30 frames per second, the source's exposure thus had twice the time constant
of the twin's, which replays every tick. The edge now passes up to 5 skipped ticks to `Renderer::advance` before the next frame.
The stand-in renderer keeps its luma history through `advance`, as it did through a skipped tick.

Time from the request to the switch in ms, p50 / p90 / maximum. Simulated, the stand-in game, 40 players who leave one edge, one seed:

| Skipped ticks | Healthy source | Lowered frame rate | Stopped for 60 of every 100 ms |
| --- | --- | --- | --- |
| Omitted | 423 / 451 / 490 | 459 / 1,189 / 1,389 | 475 / 1,289 / 2,523, 3 cancelled |
| **With the next frame's pose** | 423 / 451 / 490 | 441 / 476 / 642 | 485 / 1,491 / 2,174, 3 cancelled |
| With their own requested poses | 423 / 451 / 490 | 426 / 473 / 506 | 501 / 1,741 / 2,506, 2 cancelled |

Their own poses gain too little for another look-up. A source that stalls gains nothing from either; we did not isolate why.
These runs passed up to 120 ticks. With a costly `advance`, one returning player would then have stalled its worker.

## Implementation

| `compare_frames`, 128x72 | µs |
| --- | --- |
| One loop that adds each pixel to its block | 51 |
| Column sums first, one statistic per pass, vectorized by the compiler for SSE2 | 6 to 9 |

That is below the budget of 15 µs, so it has no run-time dispatch. The design study measured libyuv's SSIM at 59 µs and
found that it ignores the last 4 rows and columns; it serves as the test oracle, one window at a time. A whole transition
costs about 250 µs, once per handover, and was not optimized.

## The stand-in renderer

| Local state | Behavior | How a twin obtains it |
| --- | --- | --- |
| Auto-exposure | Time constant of 30 ticks; depends on the view direction | Replays the poses of the last 120 ticks |
| Particles | Last 30 ticks | The avatar's 4 latest taps, then 12 live ticks |
| Luma history | 75% retained, clamped to 15 levels around the new frame | Renders a few frames |
| Gamma | Within 0.5%, from the site id | Never; the blend hides it |

`RendererSettings::defect` selects a faulty renderer:

| Defect | Effect | Visible |
| --- | --- | --- |
| `missing_sprite` | Omits the nearest entity in view | While an entity is in view |
| `missed_tap` | Draws no sparks | For 30 ticks after a tap |
| `one_tick_behind` | Outputs the previous frame | Always, since the reticle is animated |
| `exposure` | Adds 5% of linear light | Always |
| `chroma` | Adds 24 levels of V in 8x8 px | Always |
| `half_resolution` | Averages 2x2 px | Always |
| `pixel_noise` | Adds -1, 0 or 1 to each luma sample | Never; the gate must accept it |

## Measurements

`build/release/bin/gate_experiment` prints these tables in about 2 minutes. They do not depend on hardware. It runs two
renderers without a network, for 600 seeds in each of three surroundings: a street, a tram with 40 riders, and a crowd in
which the player taps 8 times a second. Heads turn at up to 90°/s, and are stationary in a quarter of the seeds.

### A. A cold twin by age in ticks: median / worst 5%

| | Worst window SSIM | Mean luma difference | Worst block luma difference |
| --- | --- | --- | --- |
| age 1 | 0.876 / 0.368 | 27.0 / 37.7 | 48.0 / 68.9 |
| age 15 | 0.972 / 0.945 | 16.7 / 23.5 | 29.0 / 41.0 |
| age 30 | 0.989 / 0.980 | 10.0 / 14.2 | 17.8 / 25.0 |
| age 60 | 0.996 / 0.993 | 3.6 / 5.2 | 6.2 / 9.0 |
| age 90 | 0.997 / 0.996 | 1.3 / 2.1 | 2.4 / 3.8 |
| age 120 | 0.997 / 0.996 | 0.5 / 1.1 | 1.0 / 2.0 |

### B. Twins accepted within 20 ticks of a tap, %

| | missing_sprite | missed_tap | one_tick_behind | exposure | chroma | half_resolution | pixel_noise | healthy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean luma only | 99.2 | 95.4 | 100.0 | 0.0 | 100.0 | 100.0 | 100.0 | 100.0 |
| Window SSIM only | 0.1 | 0.0 | 0.0 | 100.0 | 100.0 | 0.0 | 100.0 | 100.0 |
| Difference limits only | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 100.0 | 100.0 | 100.0 |
| Default, 1 frame | 0.4 | 0.1 | 4.9 | 0.0 | 0.0 | 0.0 | 100.0 | 100.0 |
| Default, 3 frames | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 100.0 | 100.0 |
| Default, 6 frames | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 100.0 | 100.0 |

### C. Flicker at the switch

| | F p50 / p99 | F > 1, % | Predicted F p50 / p99 |
| --- | --- | --- | --- |
| Cold twin, no gate, hard cut | 27.05 / 42.19 | 100.0 | 27.05 / 42.19 |
| Cold twin, no gate, blend | 5.20 / 8.62 | 100.0 | 5.04 / 8.07 |
| Cold twin, window SSIM only, hard cut | 18.30 / 21.13 | 100.0 | 18.30 / 21.13 |
| Cold twin, window SSIM only, blend | 3.42 / 4.36 | 100.0 | 3.35 / 3.89 |
| Cold twin, default gate, hard cut | 1.21 / 1.46 | 95.3 | 1.21 / 1.46 |
| Cold twin, default gate, blend | 0.32 / 0.47 | 0.0 | 0.31 / 0.42 |
| Warm twin, default gate, hard cut | 0.33 / 1.08 | 1.8 | 0.33 / 1.08 |
| Warm twin, default gate, blend | 0.24 / 0.34 | 0.0 | 0.24 / 0.33 |

### D. Rendered frames until the gate opens, by ticks of warm-up: p50 / p99

The game uses replay 120, live 12.

| | street | tram | crowd |
| --- | --- | --- | --- |
| Replay 0, live 0 | 92 / 122 | 92 / 120 | 92 / 121 |
| Replay 0, live 60 | 32 / 62 | 32 / 60 | 32 / 61 |
| Replay 60, live 12 | 21 / 49 | 21 / 49 | 21 / 49 |
| Replay 120, live 0 | 7 / 11 | 8 / 11 | 9 / 25 |
| Replay 120, live 6 | 7 / 10 | 8 / 10 | 9 / 19 |
| Replay 120, live 12 | 7 / 10 | 8 / 10 | 8 / 13 |
| Replay 120, live 24 | 7 / 10 | 8 / 9 | 8 / 10 |
