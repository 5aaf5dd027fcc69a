# A decoder that started with its first frame gave up healthy edges

**Found by** an independent model's test of decoders.

**Symptom.** A decoder reported ready, and took 700 ms for its first picture. Each join and recovery left three healthy edges, and took about 2 s.

**Cause.** An attempt's timeout was suspended only until the decoder had taken its first frame, so the rest of its start-up counted against the edge.

**Fix.** It is suspended until the first picture of a stream's first decoder. A decoder that falls 80 frames behind is replaced as before, and its replacement gets
no such allowance, since the stream may be undecodable.

**Test.** `SlowFirstPicture.join_stays_at_the_nearest_edge`.

**Cost.** A decoder that hangs in its first frame is replaced after 1.3 s instead of 450 ms.
