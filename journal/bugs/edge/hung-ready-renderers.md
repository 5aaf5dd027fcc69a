# A ready renderer that hangs before its first frame

An idle engine process was stopped shortly before a recovery took it from the pool. The edge stated a warm-up of 16 ms until the engine's timeout of 2 s, and the recovery took 2.2 s.

The edge cannot time a first frame out, since a game may compile shaders in it. The client already leaves a load that is later than stated for another edge's ready renderer, and now does so in a warm-up
too. With a single edge, the engine's timeout still applies.

Tests: `renderers.LoadDelayTest.*hangs_in_its_first_frame`.
