# The lossy gate accepted small defects

**Found by** an offline experiment of a developer (a model): 8x8 px that differed by 48 levels passed at 1280x720 px.

**Cause.** Every frame had 64x36 cells. At that size a cell has 400 px, of which a patch across four cells changes 16.

**Fix.** A cell has at most 8x8 px, and a value then sums 16 luma cells instead of 8. Such a patch is rejected from 25 levels at every
frame size, against 38 at 640x360 px, 151 at 1280x720 px, and never at 1920x1080 px. In `lossy_gate_experiment 10 5000 4`, all 24
healthy or noisy twins matched, with a cell luma p99 of 4.0 against the limit of 6, and none of the 72 defective ones.

The first version ended an edge at 1280x720 px, since the signature exceeded a fixed bound on a frame's prefix. No test had streamed that size.

The client now also sums each 2x2 adjacent cells' differences, which it recovers from the folded values' signs. Some such window holds the whole patch.
Its sum has twice a cell's noise and counts half, so the patch is rejected from 13 levels of luma or 7 of chroma, with unchanged signatures.
A difference over all four cells is thus limited to 3 levels instead of 6. Shifting the grid with the tick would gain about as much, but changes the protocol.
In `lossy_gate_experiment 5 5000 6`, all 36 healthy or noisy twins matched, with a cell luma p99 of 4.1, and none of the 108 defective ones.

**Tests.** `FrameSignature.rejects_a_small_patch_at_every_alignment_and_frame_size` and
`H264Stream.hands_over_with_a_signature_of_several_datagrams`.

**Cost.** In an overlap, a signature takes 1,056 bytes at 640x360 px, 3,752 at 1280x720 px and 8,256 at 1920x1080 px, instead of 1,304.

**Open.** The lossless gate rejects that patch from 5 levels, so the test now has 8 instead of 16: `KnownIssue.the_lossy_gate_rejects_a_small_faint_patch`. Cells of 4x4 px
would take four times the bytes, which is five frames' worth on 1.5 Mbit/s. Summing 64 of them per value instead would at least double
the healthy twins' scores, beyond the limit. Neither was built.
