# Masks for cosmetic effects

## Problem

One unseeded particle of 4x4 px cancelled every handover, and so did 16 of Godot's stock particles. The limits cannot be loosened,
since a missing sprite is as small as a particle. A cancellation said only `similarity_below_threshold`.

## Mask or comparison image

A comparison image, drawn without the effects, would keep the present signatures and would detect even a defect behind a particle.
It was not built. An engine would run its post-processing twice, and an image taken before that differs from the frame everywhere, so
the gate could not bound how much it hides. A mask is what engines already make for temporal upscalers, and any comparison image
yields one by subtraction.

The masks of two twins differ, so the client uses their union, which may cover half of the frame.

## Pixels

The client copies the twin's masked cells into the source's frame and compares as before. An SSIM window that overlaps the mask thus
still sees its other pixels. The mean and the blend's fit weight masked pixels with 0, or half a mask would halve an exposure error.

## Signatures

An edge does not know the other edge's mask. A folded signature sums 8 to 32 distant cells per value, and a value is useless if one
of them is masked on one side only. These options were only calculated:

| Option | Why not |
| --- | --- |
| Skip those values | With 5% of the cells masked, 56% of the values of 16 cells are lost, and each hides 15 unmasked cells |
| Fold differently on each tick | A defect is then seen on some ticks only, and six consecutive misses open the gate |
| Fold neighboring cells | At 640x360 px, a particle would hide 32x32 px of luma and 64x32 px of chroma |
| The client sends each edge the union | It arrives a round trip late, when the particles have moved |

So a frame with a mask has a signature with one rounded mean per cell and plane, and one detail value per 16x16 px. JPEG-LS's
predictor and ISA-L's DEFLATE compress it, since the client already links that library. Frames without a mask keep the folded form,
with one more byte.

| Frame | Folded, bytes | With a mask, bytes | Mask alone, bytes | Edge's time with a mask, µs |
| --- | --- | --- | --- | --- |
| 128x72 | 1,305 | 1,096 | 31 | 53 |
| 640x360 | 1,057 | 5,096 | 152 | 311 |
| 1280x720 | 3,753 | 14,170 | 369 | 1,296 |

These are medians on a loaded machine. The client's rate controller now budgets the size that it last received.

## Results

`masked_gate_experiment SCALE 1000 SEEDS PARTICLES` adds falling particles of 1/32 of the width, different in each twin, to the
scenes of `gate_experiment` and `lossy_gate_experiment`. Each cell gives the twins accepted by pixels / signatures with pixels /
signatures alone. Those pixels are not encoded.

| Twin | 128x72, 4 particles, of 1,800 | 640x360, 16 particles, of 120 | 1280x720, 16 particles, of 18 |
| --- | --- | --- | --- |
| Healthy | 1,800 / 1,800 / 1,800 | 120 / 120 / 120 | 18 / 18 / 18 |
| `pixel_noise` | 1,800 / 1,798 / 1,798 | 120 / 120 / 120 | 18 / 18 / 18 |
| `missing_sprite` | 5 / 5 / 5 | 1 / 1 / 1 | 0 / 0 / 0 |
| Each of the other five defects | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |

The accepted sprites lay wholly under the masks: in the pairs that opened the gate, no sample outside them differed by more than 1
level. No limit was changed for this experiment.

In the simulator at 256x144 px with 8 particles, the overlap took 55 frames with or without particles, for both `inter` and H.264.
The flicker was 0.26 and 0.21 outside the masks, and 51 and 43 in the whole frame, where a white particle jumps.

## Coarse H.264 streams

On limited links, the first version cancelled most handovers with `flicker_max`. I suspected the larger signatures, but an empty
mask, which has the same size, cancelled none. The cause was the lossy blend's headroom rule: a white particle forbade large offsets
within five blocks. A masked block now needs no headroom, since an effect that enters a block hides the loss of its offset. To measure
flicker accordingly, the client needs the mask of every frame, so an edge adds the mask alone to the unsigned frames of an overlap and
to the 40 ticks after it.

Simulated, with six riders and 8 white particles of 1/32 of the width. Each cell has completed / cancelled handovers, the median
overlap in ms, and the flicker p99:

| Frame and link | No particles or mask | Empty mask | Particles, first version | Particles, seeds 1 and 2 |
| --- | --- | --- | --- | --- |
| 640x360, 1.5 Mbit/s | 6 / 0, 816, 0.55 | 6 / 0, 1,219, 0.56 | 1 / 5, 2,614, 1.64 | 5 / 1, 1,453, 0.55 and 4 / 2, 1,271, 0.70 |
| 640x360, 4 Mbit/s | 6 / 0, 588, 0.54 | 6 / 0, 597, 0.52 | 6 / 0, 652, 0.73 | 6 / 0, 630, 0.60 and 6 / 0, 570, 0.47 |
| 1280x720, 10 Mbit/s | 6 / 0, 619, 0.72 | 6 / 0, 750, 0.76 | 5 / 1, 2,019, 0.89 | 6 / 0, 736, 0.52 and 6 / 0, 771, 0.72 |

The three remaining cancellations are also `flicker_max`, and were not traced.

## Locating a failure

A folded value does not say which of its cells differs. The client chooses the one whose decoded pictures differ most in the same
direction. Without pictures it reports the whole frame.
