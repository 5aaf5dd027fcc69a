# A wall clock step at boot prevented the resumption after a power loss

**Found by** an independent model's test of consensus, on real processes.

**Symptom.** Five of six voters booted, and a time service stepped each clock by 1 s. They awaited the sixth forever.

**Cause.** The step raised a suspicion of lost time, which only the known offsets of a majority refute. A new process has none, and records none
during a suspicion, so its log stayed suspect.

**Fix.** Until the process has taken part in Raft, a step only restarts its gate. Ordering the unit after `time-sync.target` was not needed, and
would make the start depend on a time server.

**Cost.** The gate's 1 s starts again. A memory snapshot from the first gate now equals a start on an old disk, unless a peer's clock reveals it.

**Test.** `PowerLoss.play_resumes_whenever_the_wall_clocks_step`. It also passed with a step at each millisecond of the first 1.5 s.
