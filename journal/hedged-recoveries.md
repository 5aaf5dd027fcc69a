# No timeout served both a slow and an endless load

**Found by** a model that reviewed 0.5.0.

**Symptom.** A recovery that met two servers whose renderers never load took 4 s, and 0.4.0 had taken 1 s. A load of 1.5 s, or a commit of 1 s at every site, also exceeded 2 s.

**Cause.** A client [waited 1.3 s](recoveries-that-load-together.md) for one twin, and had to discard it in order to ask another server.

**Fix.** The log keeps an attach's instance and the one that it names as its source. Once the source is lost, the first twin can take that role. If it has no frame
after 450 ms, or after twice the longest earlier load, the client keeps it and asks up to three untried servers in turn. The first frame wins. No message changes.

With 16 real players whose renderers each took 200 ms of shared CPU, those hedges stretched the longest gap from 2.0 to 2.85 s. So the first one waits 1.1 s if the source had
other players.

**Tests.** `RendererContract.a_recovery_passes_*`, `a_recovery_awaits_a_load_of_1500_ms_*`, `a_recovery_with_two_loading_twins_*` and
`AttemptStateMachineTest.recovers_within_2_s_if_every_attach_takes_1_s`.

**Cost.** A slow recovery holds two instances, and creates up to three renderers in vain. After the first hedge, a paused source can no longer return without a new instance.

**Open.** Joins and the replacements of a lagging source are not hedged. Three endless loads in a row exceed 2 s, or four for a lone player (`RendererContract.known_issue`).
