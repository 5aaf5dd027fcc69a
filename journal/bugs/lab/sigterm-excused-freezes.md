# `run` and `check` excused the freezes of a rolling restart

**Found by** an independent model's test of handovers. The disagreement of `simulate` was noticed in a rush hour with faults.

**Symptom.** Ten handovers of an edge with the fault `restart` froze for 283 ms, and `freeze_p99_ms` was 0. With `limit_cpu`, `simulate --scenario`
reported a p99 of 283 ms where `run` reported 0.

**Cause.** Every action but `drain` explained the gaps of the edge's players, although SIGTERM is a drain. `simulate` did not use the faults'
records, but the times at which its edges were down.

**Fix.** `restart` explains no gap, also after the exit. `simulate --scenario` judges by the same records of edge faults as `run`, `check` and `report`.
The scripted and random simulations keep their oracle, by which a CPU limit explains nothing.

**Tests.** `history.*freeze_of_a_terminating_edge`, `simulator.SimulateCommand.judges_the_faults_of_an_edge_like_a_recorded_history`.
