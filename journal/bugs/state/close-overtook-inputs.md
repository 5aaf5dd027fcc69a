# A close overtook its session's last inputs

**Found by** an independent model's test of client records.

**Symptom.** With rules of 200 µs per input, 15 of 20 players who sent 100 inputs and called `destroy` lost the last 35 to 40.

**Cause.** The leader's limits defer inputs to later entries, but it put the close into the next one. A full queue, a follower's quota or a failover
dropped such inputs altogether, while the edge repeated only the close.

**Fix.** The leader keeps a close, and the later attaches and detaches of that session, behind the session's queued inputs. A `CloseCommand` names the last of
its `FinalInputs`, and the leader drops it while one is missing. The edge repeats those inputs with the close. Its last repeat, after 10 s, names none.
A tester's reading showed that a backlog of over 10 s then still lost the inputs. So those 10 s count only while the edge lacks the session's next input, as after a restore.

**Tests.** `logic.SequencerTest.close_*` and `security.SessionClose.follows_final_inputs_*`.

**Cost.** A close takes as long as its inputs. It needs no activation, only a leader of this release.

**Limit.** The close that a `CloseRequest` causes after 1 s waits for queued inputs, but not for dropped ones.
