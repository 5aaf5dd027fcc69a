# A permitted display time cancelled every handover

**Found by** an independent model tester of the client library.

**Symptom.** With a display time 260 ms to 1 s ahead, every handover ended with `similarity_below_threshold`.

**Cause.** The timeline limited the latch time to 200 ms, so no frame arrived for the tick that was due, which a switch requires.

**Fix.** The limit is the C API's, 1 s.

**Test.** `Handover.completes_with_any_permitted_display_time`.

**Cost.** None below 200 ms.
