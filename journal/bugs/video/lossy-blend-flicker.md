# H.264 handovers flickered

**Found by** the benchmarks of a developer (a model): a flicker p99 of 1.32 at 640x360 px on 1.5 Mbit/s, and of 1.13 at 1280x720 px with loss.

**Causes.** A block that a white object enters loses its offset at once, and the gate predicted from one pair. Separately, the blend
decayed by tick, so the first frame after a gap showed all of the gap's decay: a flicker of 3.5 after 300 ms.

**Fix.** The twin's next frames are usually decoded already, so no offset may exceed what they can display. The check of a block's
neighbors then cancelled attempts beside white objects that stayed, so its radius falls to 0 between 1.5 and 2.2 s. A blend advances
by at most two ticks per frame.

I replayed policies on the block means of 311 simulated overlaps on 1.5 Mbit/s and 96 on 2.5. The first five rows have earlier
start ticks than the rest. Each share rests on a few overlaps.

| Policy | Accepted on 1.5 Mbit/s | Flicker above 1 there | On 2.5 Mbit/s |
| --- | --- | --- | --- |
| Before | 99.0% | 0.54% | 1.25% |
| A faster decay, which leaves no room for a skipped tick | 98.7% | 0.22% | 1.25% |
| A limit on the offsets that rises for 1 s | 98.4% | 0.51% | 1.63% |
| Three later frames | 98.7% | 0.33% | 0.21% |
| Both of the last two | 98.1% | 0.14% | 0 |
| Five later frames | 97.5% | 0.16% | 0 |
| The same without the check of neighbors | 100% | 1.39% | 0 |
| The same with only the neighbors that change | 99.0% | 0.16% | |
| **The same with a falling radius** | **100%** | **0.16%** | |

The street of `benchmarks/video_links.py`, with a queue of 8 packets on 1.5 Mbit/s. The machine was shared with builds and tests.

| Run | Seed | Stolen CPU | Switches | Flicker p99 | Above 1 | Completed | Frozen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 360p, simulated, before | 21 | | 237 | **1.09** | 3 | 99.1% | 0 |
| With the later frames | 21 to 23 | | 704 | 0.78 to 0.79 | 0 | **97.8** to 99.6% | 0 |
| Also the falling radius | 21, 23 | | 476 | 0.79 to 0.80 | 0 | 100% | 0 |
| The same on real processes, at a load of 100 on 32 cores | 31 | 10.7% | 40 | **1.55** | 3 | **25%** | **39** |
| Also two ticks per frame | 32 | 3.2% | 134 | 0.81 | 1 | 99.2% | **2** |
| | 33 | 0.6% | 184 | 0.79 | 1 | 100% | 0 |
| | 34 | 2.8% | 180 | 0.81 | 0 | **98.9%** | **3** |
| 720p with loss, simulated, with the later frames | 21 | | 75 | 0.75 | 0 | 100% | 0 |
| Real processes, at a load of 80 | 31 | 8.7% | 0 | | | **0%** | |
| Real processes, before | 33 | 2.4% | 33 | 0.70 | 0 | **97%** | **8** |
| Real processes, whole fix | 32 | 3.1% | 31 | 0.74 | 0 | **85%** | **8** |
| | 33 | 2.4% | 35 | 0.79 | 0 | 100% | **8** |
| | 34 | 2.8% | 34 | 0.75 | 0 | **97%** | **1** |

The real 720p runs are too small to show a gain. With seed 33, late edges caused 93% of the missed refreshes, before and after.

**Tests.** `SimilarityGateTest.a_lossy_switch_waits_if_a_decoded_later_frame_would_clip_its_blend`,
`a_still_white_block_beside_a_large_offset_delays_a_lossy_switch_but_does_not_prevent_it` and
`H264Stream.a_gap_during_the_blend_causes_no_flicker`.

**Cost.** The block means of a few more frames per compared pair. Below 30 frames per second, a blend lasts longer.

**Open.** A frame that arrives after the switch can still clip an offset:
`KnownIssue.an_accepted_lossy_blend_does_not_flicker_when_the_scene_turns_white`. Only differences of at most 3 levels rule that out, and
[offsets of up to 6](../../lossy-gate.md#coarse-streams) already completed under half of the handovers on 1.5 Mbit/s.
