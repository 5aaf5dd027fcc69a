# Repairs kept flooding a path after its outage of 2 to 3 s

**Found by** `PathRateDip`, which failed for a dip of 3 s once frames had grown by 2 bytes. A dip of 2 s was a known issue.

**Symptom.** Simulated, with 12 players behind a policer: after the dip, the edge sent 4.4 times its traffic into a path that carried 1.8 times, for over 15 s.
The players had 50 frames per second.

**Cause.** The reported loss fell from 97% and stayed at 55 to 60%, just below the 60% that starts a trial without [repairs](repairs-on-a-congested-path.md).
A fall of the loss lowered that threshold only after a failed trial, and the falling loss of a short dip starts none. Whether a trial started was chance: 1 of 16 seeds failed.

**Fix.** A median loss of 90% counts as a failed trial, unless the socket was saturated in the last 2 s. A loss that then stays above 25% gets one trial.
Starting at 60% was rejected, since the noise of radios that lose half would then start trials.

**Cost.** If most radios of an edge return from a common outage and keep losing over 25%, they get no repairs for 2 s.

**Tests.** `CongestionDetection.tests_a_loss_that_remains_after_an_outage`, and `PathRateDip` with dips of 2 s.
A dip behind a queue of 600 ms had already stopped failing before this fix, in 16 of 16 seeds. The cause was not traced, and its test is now an ordinary one.
