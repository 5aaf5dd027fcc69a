# Repairs flooded a restored path for a minute

**Found by** an independent tester (a model), on real processes.

**Symptom.** A bottleneck beyond the socket fell to 25% for 4 s. Afterwards the edge sent ten times its usual traffic for a minute, and 12 players got 15 to 32 frames per second.

**Cause.** During the dip, the [trial without repairs](repairs-on-a-congested-path.md) did not halve the loss, so the next one waited 60 s. The repairs alone kept the restored path
congested, at times with a loss below the 60% that starts a trial.

**Fix.** A trial's result is outdated once the delivered share has been 1.3 times its minimum for 1 s. A steady loss of 25% then starts another. A failed second trial waits 2 s, not 60 s,
since its first trial did halve the loss. Judging the trial by the delivered share would not do: on real processes the loss stayed at 85% throughout it.
Behind a queue of 600 ms the flood remained, so a trial that raises the delivered share by that ratio without halving the loss is extended by 2 s.

**Tests.** `PathRateDip.*` (39 to 49 frames per second before, after dips of 4 s or more) and `CongestionDetection.repeats_a_failed_trial_*`.

**Cost.** If most radios lose over 60% for long enough to start a trial, and then over 25%, they get no repairs for a further 2 to 6 s.

**Open.** A near outage of 2 s starts no trial, and the repairs can then hold the loss just below 60%, in one simulation for about 20 s (`PathRateDipKnownIssue.*`).
A trial after each outage would take the repairs from supported radios, so it was not built. A lasting bottleneck far below the traffic still gets all repairs between trials.
On real processes, frame rates returned within 15 s with queues of 50 and 400 ms. With 600 ms the flood remained in spite of the extension; that run was not traced.
`LimitedServer.known_issue_path_*` show both: 5.3 times the usual traffic on a path that carries 30% of it, and 2.9 times 15 s after a dip from 180% to 30% behind a queue of 600 ms.
The simulation shows no such flood at a lasting 66%, or on a path that returns to 260%.
