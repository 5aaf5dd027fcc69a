# Firefox displayed H.264 with the wrong colors

**Found by** an independent model's review of the dependencies. RGB (15, 42, 97) appeared as (0, 30, 92).

**Cause.** Firefox 153 converts each picture to BGRX as limited-range BT.601, whatever the stream and the decoder's configuration state. A gray level of 40 was 28 in
`drawImage()`, `createImageBitmap()` and `copyTo()`, also with `prefer-software`, and it refuses to copy the planes.

**Fix.** The worker decodes one gray picture at its start. If the level has moved, it maps every picture back, so applications that draw by themselves get the right colors too.
That color is now (16, 41, 95). Levels below 16 and above 235 stay clipped. Only a limited-range stream would keep them, which released clients would display wrongly.

**Test.** `browser.Browser.decodes_the_same_gray_levels_in_chromium_and_firefox`.

**Cost.** One decode at the start, beside the join: 2 ms in Chromium and 55 ms in Firefox. In Firefox, each picture passes a canvas in the worker.
