# H.264 through OpenH264

## Problem

A studio's frames are textured and large: lossless, one of 1280x720 px takes 265 KB. The design study found that OpenH264 (BSD, in
Debian) recovers bit-exactly through long-term references, while x264 is GPL and its reference invalidation failed in 1 to 4 of 16
trials. The first finding was repeated, the second was not.

## What OpenH264 2.3.1 needs

| Behavior | Consequence |
| --- | --- |
| The encoder does not report references or markings ([issue 3640](https://github.com/cisco/openh264/issues/3640)). | `SliceHeaderReader` reads them back, so a `FrameLink` states what the bitstream does. Feedback is then in ticks, and any decoder can give it. |
| It filters recovery requests by frame numbers, and has stopped updating its references under loss ([pull request 3034](https://github.com/cisco/openh264/pull/3034)). | Requests use the current frame number -1, which bypasses the filter. Every marking gets a success or a failure. |
| It assumes that a keyframe arrives. | A blocked frame before the keyframe's acknowledgement forces another. The first version asked only about the current chain, and never recovered in 4 of 60 random loss patterns. |
| A recovery frame marks nothing. | Unless a loss is reported, a chain lasts at least 4 frames, so `h264` cannot reference only acknowledged frames. |
| Noise at a fine quantizer overflows its output buffer, which closes the encoder. | The encoder is reopened with a minimum quantizer that is 6 higher, for the rest of the stream. |
| It has no alpha. | Alpha is further luma rows, which doubles the coded height. |

The decoder runs with concealment enabled and its two gap flags ignored, so that it accepts a gap in the frame numbers.

## Result

- 60 random loss patterns in the tests, and once 70,000 frames with 3,486 losses, across two wraps of the frame number: no output
  differed from a loss-free decode. The long run had one keyframe.
- ffmpeg 5.1 decoded 300 frames of 640x360 px to the same bytes as OpenH264, and likewise the 261 decodable frames of a lossy run
  with ten recoveries. It adds 76 packages, so this was checked once and is not a test.
- At 640x360 px and 3 Mbit/s, a frame takes 6.3 KB, a recovery frame 6.4 to 9.1 KB, and the keyframe 14.9 KB.

`video_benchmark` on a tram, one loaded core, one run, in ms:

| Frame | Mbit/s | Render | Encode | Decode | Bytes |
| --- | --- | --- | --- | --- | --- |
| 640x360 | 3 | 0.4 | 1.7 | 0.8 | 6,253 |
| 1280x720 | 8 | 1.4 | 6.4 | 3.1 | 16,661 |
| 1920x1080 | 15 | 4.0 | 15.0 | 7.5 | 31,250 |

One core sustains 60 frames per second at 1280x720, and not at 1920x1080.

## The scaled renderer

Enlarging the 128x72 frame would move the camera in steps of `frame_scale` pixels and give an encoder nothing to lose.
`ScaledCanvas` moves the camera by single pixels, projects the ground per pixel, and adds a noise texture to every surface. Sprites
still move in steps of `frame_scale` pixels, and there is no luma history.

## A worker that polls once per frame

With many busy cores, a 720p frame takes 10 to 14 ms. On an otherwise idle machine, 3 of 211 handovers froze on the reference link, and 7 of 70 with burst loss.
Traces of the lossy case showed two causes.

- The pacer released one poll interval's shards per frame, so half of the frames queued behind a backlog and a third lost their parity.
  It now makes up for up to a tick: 0.5%.
- Requests that arrived over 12 ms late looked like the end of a stall, so the edge rejected them. A lost frame then cost 3 or 4
  refreshes until the recovery frame, with 80 ms of slack unused. A frame that a later one has overtaken is now resent regardless.

| After both changes | Machine | Frozen | Freeze p99 | `get_frame` p99 |
| --- | --- | --- | --- | --- |
| Reference link, 6 players | 12 cores | 0 of 93 | 0 | 0.82 ms |
| 10 players | 32 cores, 8.6% stolen | 26 of 209 | 267 ms | 3.0 ms |
| 7 players | 12 cores, shared with another load for most of the run | 14 of 112 | 33 ms | 1.4 ms |
| 13 players | 32 idle cores | 0 of 208 | 0 | 0.74 ms |
| Burst loss, 10 players | 32 idle cores | 0 of 70 | 0 | 0.84 ms |

OpenH264's slice threads were not tried. A frame that takes a whole tick still misses refreshes: 6 players on 8 cores of a busy
machine froze 14 of 61 handovers.
