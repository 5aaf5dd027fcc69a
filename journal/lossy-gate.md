# The similarity gate for lossy streams

## Problem

Two encoders with different histories make different errors. In the design study, the pixel gate accepted 0 to 9 of 48 healthy x264
twins, and recalibrated limits differed 25-fold between scenes and bitrates. Luma block means taken before encoding passed all 192
healthy twins, and of 576 faulty ones 47 on a 16x9 grid, 3 on 32x18 and none on 64x36. Those runs were not repeated.

## Signature

A 64x36 grid for luma, U and V would take 6.9 KB, more than a frame at 3 Mbit/s. So each byte is the alternating sum, modulo 128
levels, of 4 luma or alpha cells or 8 chroma cells that lie far apart. A local defect changes a sum by its full amount. A common
difference cancels, and the planes' means catch it. Detail is the mean squared gradient in 16x9 areas, plus a floor of 16 that hides
noise of one level. The total is 1,304 bytes. Sending a different part of the grid on each tick was rejected unbuilt, because
coverage would depend on the frame rate.

`lossy_gate_experiment 5 1000 100 1000 3000 8000`: 640x360 px, 300 handovers, on seeds that were not used before the limits were
set. A match is 6 consecutive frames within 20 ticks of a tap. It does not depend on the bitrate. Scores are p1 / p99 of all frames.

| Twin | Match | Mean luma (1.5) | Cell luma (6) | Cell chroma (3) | Detail ratio (1.12) |
| --- | --- | --- | --- | --- | --- |
| Healthy | 300 | 0.00 / 1.11 | 0.5 / 2 | 0 / 0 | 1.01 / 1.02 |
| `pixel_noise` | 300 | 0.00 / 1.11 | 0.5 / 2 | 0 / 0 | 1.03 / 1.06 |
| `missing_sprite` | 0 | 0.01 / 1.63 | 11.5 / 64 | 17 / 64 | 1.07 / 1.79 |
| `missed_tap` | 0 | 0.02 / 1.68 | 25.5 / 64 | 17 / 63.5 | 1.02 / 2.59 |
| `one_tick_behind` | 0 | 0.01 / 1.27 | 32 / 64 | 15 / 64 | 1.04 / 1.81 |
| `exposure` | 0 | 1.69 / 3.49 | 3 / 6 | 0 / 0 | 1.02 / 1.07 |
| `chroma` | 0 | 0.00 / 1.11 | 0.5 / 2 | 24 / 24 | 1.01 / 1.02 |
| `half_resolution` | 0 | 0.00 / 0.99 | 0.5 / 2 | 0 / 0 | 1.35 / 2.25 |

With the same limits, 128x72 px (150 handovers) and 1280x720 px (30) also gave all matches and none. The margin of `half_resolution`
shrinks with size: its p1 is 1.15 at 1280x720. The `chroma` defect grows with the frame scale. A patch of 8x8 real pixels is detected
at 640x360 even across four cells, but is diluted below the limit at 1280x720 unless it lies within one.

## The decoded pictures

Signatures cannot see an encoder's errors, so the predicted flicker of the decoded pair must also be at most 1. With the global
blend, that check was the obstacle: a few of the 3,600 blocks differ by more than 3 levels. The blend for lossy streams therefore also
decays each 8x8 px block's remaining difference, up to 6 levels. The cost is a trace of at most that much, fixed to the screen for 16
ticks, which flicker does not measure. No other bound was tried. Healthy twins at 640x360 px, accepted within 60 frames:

| kbit/s | Global blend, 12 trial handovers | With block offsets, the same 12 | The 300 above | Frames p50 / p99 | Flicker p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| 500 | | 8 | | 33 / 47 | 0.93 / 1.00 |
| 1,000 | 2 | 12 | 298 | 6 / 54 | 0.71 / 1.09 |
| 3,000 | 12, flicker p50 0.94 | 12 | 300 | 6 / 9 | 0.23 / 0.64 |
| 8,000 | 12, flicker p50 0.60 | | 300 | 6 / 9 | 0.15 / 0.48 |

`pixel_noise` was accepted equally often, with a flicker p99 of 1.20, 0.53 and 0.42. At 1280x720 px and 8 Mbit/s, all 30 of both kinds
were accepted, with a largest flicker of 0.53 and 1.08. The prediction assumes a still scene, so a switch at its limit can measure above 1.

The limit is therefore 0.8. On 102 new twins it accepted 101, 102 and 102 healthy ones at 1, 3 and 8 Mbit/s, with a flicker p99 of
1.06, 0.88 and 0.52, as many with `pixel_noise`, and none with a visible defect. At 1 Mbit/s the p99 still exceeds 1.

## Time

One loaded core, in ms. The blend's loops now use Highway.

| | 640x360 | 1280x720 |
| --- | --- | --- |
| Signature, on the edge | 0.06 | 0.13 |
| Fit and flicker prediction | 0.18 | 0.59 |
| One frame of the blend | 0.06 | 0.21 |

## Without wraparound

The sums modulo 128 levels accepted a panel whose alpha differed by 255, and one alternating sign pattern cancelled equal
differences in two bands of rows. Each value now has 16 bits and sums 8 luma or alpha cells or 16 chroma cells, with signs from
a different Walsh function per value. The size is unchanged. Wider values of the old sums would take 1,664 bytes.
`lossy_gate_experiment 5 1000 20 3000` matched 60 of 60 healthy and noisy twins and none of 360 defective ones. The healthy cell
luma p99 rose from 2 to 2.25, against the limit of 6.

## Coarse streams

Two streams of 640x360 px on 1.5 Mbit/s get 385 kbit/s each, and only 45 to 55% of the handovers completed. Larger offsets had
flickered. Printing the offending blocks showed why: a white spark entered each, and the added levels clipped. The fitted gain,
my first suspect, was not the cause. Healthy twins of `lossy_gate_experiment`, which taps at the start and includes a crowd:

| Blend | kbit/s | Accepted | Flicker p99 |
| --- | --- | --- | --- |
| Offsets up to 6 | 385 | 6 of 24 | 0.77 |
| Up to 13 | 385 | 14 of 24 | 1.07 |
| The same without the gain | 385 | 14 of 24 | 1.06 |
| Up to 24, decaying by half a level per tick | 385 | 22 of 30 | 2.65 |
| Mixed with white or black, within 0.3 of the headroom of 3 blocks | 450 | 33 of 48 | 0.79 |

I then recorded the block means of 223 simulated overlaps on the street, and replayed policies on them:

| Radius in blocks | Share of the headroom | Offset that needs none | Accepted | Flicker above 1 |
| --- | --- | --- | --- | --- |
| No check, offsets up to 6 | | | 95 | 0 |
| 3 | 0.3 | 4.5 | 223 | 3 |
| 5 | 0.4 | 4 | 222 | 2 |
| **5** | **0.4** | **3** | **222** | **0** |
| The whole frame | 1 | 3 | 211 | 0 |

The limits were chosen on those overlaps. On others, the flicker p99 was 0.80 to **1.31** at 1.5 Mbit/s and 0.78 to **1.06** at 2.5 in the
simulator, and **1.32** and 0.79 on real processes. Raising the limit with each match, trying pairs without signatures, and dropping
the check late in an attempt gained nothing, and neither did OpenH264's high complexity. A cross-fade would bound the flicker and
leave no trace, but was not built, since it displays two streams at a time.

The price is a trace fixed to the screen: 2.3 levels root mean square against 1.5, and in the worst block 12 at the median and 19
at p99 against 6. Near white or black the gate is stricter than before, which no scene with large black areas has tested.

`lossy_gate_experiment 5 5000 100 1000 3000 8000` accepted 300 of 300 healthy and noisy twins at each bitrate, and the signatures
rejected all 1,800 defective ones. The healthy twins' flicker p99 was 1.12, 0.58 and 0.48.
