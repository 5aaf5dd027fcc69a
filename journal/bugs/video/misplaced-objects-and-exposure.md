# The gate passed a misplaced object, and a wrong exposure in stereo

**Found by** independent models' tests of clients and of handovers.

## A misplaced object

**Symptom.** With a decoder that returns surfaces, a twin that drew 8x8 px at another position passed. By calculation, one displacement in 500 did.

**Cause.** Each value of a folded signature sums 16 cells, and always the same ones. Opposite changes of two of them cancel in all six pairs.

**Fix.** The cells that share a value now depend on the tick, and the signature's first byte names that choice, so its size is unchanged. An edge or a
client of 0.6.0 knows only the fixed choice. The client therefore asks for the new one once both edges have stated that they can, and disregards a pair of different ones.

**Test.** `video.FrameSignature.rejects_every_displacement_of_a_cell_within_six_frames`.

**Cost.** 3 bytes per frame of a stream that needs signatures. An overlap with an edge of 0.6.0 keeps the old weakness.

## A wrong exposure

**Symptom.** A fifth of the stereo twins with the defect `exposure` passed.

**Cause.** The defect adds 2.25% of luma, and the limit was 1.5 levels for every frame. An eye's view can be as dark as 90, where the defect is 2 levels. The
twin's exposure still lacks up to 0.8% after its warm-up, and the two sites' gammas were almost the furthest apart that the stand-in game allows, in the
same direction. The first pairs thus differed by 1.2 to 1.5 levels. No other of six pairs of sites passed a defective twin.

**Fix.** Below a mean luma of 166, the limit falls in proportion, which makes the default 0.9%. It stops at one level: without that floor, two existing
tests showed that a difference of rounding alone would cancel handovers in dark scenes. The table is from before the floor.

Simulated, 30 stereo players between the two sites whose gammas differ most, one seed:

| Limit at a mean luma of 128 | Defective twins that passed | Healthy handovers cancelled | Extra frames per healthy handover |
| --- | --- | --- | --- |
| 1.5, for every frame | 12 of 49 | 0 of 30 | 23 |
| 1.5, falling for darker frames | 6 of 49 | 0 | 24 |
| The same, and 60 more ticks of warm-up | 1 of 47 | 0 | 24 |
| 1.25, falling | 2 of 45 | 0 | 28 |
| **1.15, falling** | 0 of 46 | 0 | 30 |
| 1.05, falling | 0 of 46 | 2 of 32 | 44 |

The margin is narrow, since the stand-in's healthy and defective twins almost overlap. A longer warm-up would widen it, and was rejected because an engine pays for each tick.

**Test.** `video.FrameSignature.rejects_a_wrong_exposure_of_a_dark_frame`.

**Open.** A new tester (a model) found that about 4% of the defective twins still pass on busy cores, and none on idle ones.

**Cost.** Between such sites, a stereo overlap takes 7 frames longer. Other pairs and mono players were unchanged.
