# No timeout served both a slow and an endless load

**Found by** a model that reviewed 0.5.0.

**Symptom.** A recovery that met two servers whose renderers never load took 4 s, and 0.4.0 had taken 1 s. A load of 1.5 s, or a commit of 1 s at every site, also exceeded 2 s.

**Cause.** A client [waited 1.3 s](recoveries-that-load-together.md) for one twin, and had to discard it in order to ask another server.

**Reverted attempt.** The log keeps an attach's instance and the one that it names as its source. Once the source is lost, the first twin can take that role. If it has no frame
after 450 ms, or after twice the longest earlier load, the client keeps it and asks up to three untried servers in turn. The first frame wins. No message changes.

With 16 real players whose renderers each took 200 ms of shared CPU, those hedges stretched the longest gap from 2.0 to 2.85 s. So the first one waits 1.1 s if the source had
other players.

The attempt broke the limit of 2 s for two likelier faults, [one endless load](hedges-discarded-healthy-loads.md) and [a paused source](hedges-ended-a-paused-source.md).
Serving them all takes three instances of a session, and the log keeps two.

**Open.** `RendererContract.known_issue_a_recovery_*` and `AttemptStateMachineTest.known_issue_recovers_within_2_s_if_every_attach_takes_1_s`.
