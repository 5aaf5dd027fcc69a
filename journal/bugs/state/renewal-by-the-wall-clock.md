# A restarted application could not renew its session, and a replay could

**Found by** the simulator (the expiry) and by reading (the replay). Both were reproduced in the simulator.

**Symptom.** An application that restarted or slept during a downlink outage lost its session after 120 s, although an edge heard it. After a cold restart, a
recorded probe renewed its session for as long as the tick clock had gone back.

**Cause.** [The proof that a probe is recent](renewal-without-a-downlink.md) was an estimate of the tick clock. A new process has none, and the edge had to accept any future value.

**Fix.** Such a probe also has the epoch of its estimate and the device's wall clock. An edge accepts the estimate only within that epoch, or else a wall clock that is less than 3 s from its own.

| Option | Result |
| --- | --- |
| A counter that survives restarts | Needs storage in the client and in each session. Each withheld probe would still be worth 120 s. |
| Only the wall clock | A device with a wrong clock would lose its session in every long downlink outage. |
| The estimate within its epoch, or the wall clock (chosen) | No state and no format |

**Tests.** `faults.DownlinkOutage.keeps_the_session_of_*` and `replayed_probe_renews_nothing_after_a_cold_restart_*`.

**Cost.** A device whose clock is wrong by 3 s still loses its session in the first case, and now also if the clock epoch changes during a downlink outage that lasts for another
120 s. A probe of a clock that is ahead can be replayed at the time that it names. Probes of 0.6.0 clients are judged as before.
