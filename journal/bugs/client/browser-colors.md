# Firefox displayed H.264 with the wrong colors

**Found by** an independent model's review of the dependencies. RGB (15, 42, 97) appeared as (0, 30, 92).

**Cause.** Firefox 153 converts each picture to BGRX as limited-range BT.601, whatever the stream and the decoder's configuration state. A gray level of 40 was 28 in
`drawImage()`, `createImageBitmap()` and `copyTo()`, also with `prefer-software`, and it refuses to copy the planes.

**Fix.** The worker decodes one gray picture at its start. If the level has moved, frames have `isRangeExpanded`, and `FrameView` maps each color back: by a term of its shader, or in 2D by a translucent fill or the blend's filter.
That color is now (16, 41, 95). Levels below 16 and above 235 stay clipped. Only a limited-range stream would keep them, which released clients would display wrongly.

**Failed first fix.** The worker passed every picture through a canvas, so that applications that draw by themselves got the right colors too. A tester found that it then
fell behind during a handover, when it converts two streams in series. These runs had 1280x720 px, no GPU, and four cores for Firefox and six edges:

| Correction | Completed handovers, without drawing | With a 2D canvas of 1280x720 px | Highest pose age with that canvas |
| --- | --- | --- | --- |
| None | 10 of 10 | 5 of 5 | 358 ms |
| In the worker | 1 of 6 | 1 of 3 | 1,321 ms |
| In `FrameView` | 10 of 10 | 7 of 8; one ended with `link_congested` | 285 ms |

`lumaGain` and `lumaOffset` cannot carry the correction, since they leave the chroma 16% too strong.

**Tests.** `browser.Browser.decodes_the_same_gray_levels_in_chromium_and_firefox`, which also checks that the worker leaves the picture unchanged, and
`corrects_an_expanded_range_before_the_blend_with_webgl_and_without`.

**Cost.** One decode at the start, beside the join: 2 ms in Chromium and 55 ms in Firefox. An application that draws by itself must apply the correction.
At 1920x1080 px, Firefox displayed 40 to 52 frames per second in three runs, against 48 to 59 for the package from before either fix. At 1280x720 px both displayed 60.
