# A small full edge had no headroom for a stereo recovery

**Found by** an independent model's test of that area.

**Symptom.** With a capacity below 38, a full edge admitted a mono recovery and refused a stereo one.

**Cause.** The headroom was 4% of the capacity and at least one view, and a stereo session needs two.

**Fix.** It is at least the views of the largest session that the edge has served. To follow the game's `has_stereo` instead would cost every small edge a session, even if no player uses stereo.

**Test.** `StereoHeadroom`.

**Cost.** Such an edge admits one ordinary view less.

**Open.** An edge that has filled up without any stereo session (`StereoKnownIssue`).
