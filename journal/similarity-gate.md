# The similarity gate and the blend

## Problem

A switch is invisible only if the twin shows what the source shows. Twins are never bit-identical, so the gate needs a
tolerance that accepts a healthy twin and rejects a faulty one, and the switch must hide what the tolerance lets through.

## Gates

The design study chose the thresholds with a floating-point model renderer. We kept them unchanged and repeated the study
with the C++ renderer (`gate_experiment`: 600 seeds in 3 surroundings; the full tables are in docs/gate.md).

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

## Implementation

| `compare_frames`, 128x72 | µs |
| --- | --- |
| One loop that adds each pixel to its block | 51 |
| Column sums first, one statistic per pass, vectorized by the compiler for SSE2 | 6 to 9 |

That is below the budget of 15 µs, so it has no run-time dispatch. The design study measured libyuv's SSIM at 59 µs and
found that it ignores the last 4 rows and columns; it serves as the test oracle, one window at a time. A whole transition
costs about 250 µs, once per handover, and was not optimized.
