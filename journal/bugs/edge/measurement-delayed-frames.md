# Measuring an engine delayed its frames

**Found by** an independent model's test of the clients. An engine with 2 GB and an idle forked helper froze its player for 33 to 50 ms every 10 s.

**Cause.** Since admission counts descendants, the thread that delivers an engine's frames searched `/proc` every second, and read `smaps_rollup`, which walks the page tables.
A renderer's thread did the same for its own children.

**Fix.** After the load, each search runs on a thread of its own. The delivering thread only reads CPU clocks.

**Test.** `EngineRendererTest.the_thread_that_delivers_frames_does_not_search_for_processes`.

**Cost.** One short-lived thread per engine and second. A new process is measured up to 200 ms later.
