# A permitted display time cancelled every handover

**Found by** an independent model tester of the client library.

**Symptom.** With a display time 260 ms to 1 s ahead, every handover ended with `similarity_below_threshold`.

**Cause.** The timeline limited the latch time to 200 ms, so no frame arrived for the tick that was due, which a switch requires.

**Fix.** The limit is the C API's, 1 s. An independent model reviewer then found that one display time 900 ms ahead froze the picture for
916 ms instead of 200 ms, so a latch time above 200 ms needs two refreshes in a row.

**Tests.** `Handover.completes_with_any_permitted_display_time` and `PresentationTimelineTest.a_latch_time_above_200_ms_needs_a_second_refresh`.

**Cost.** A lasting rise of the display time freezes the picture once, for that rise.
