# Open: residents miss refreshes under a lasting link limit

**Found by** the model that made [link speeds expire](link-speed-expiry.md), in the simulator.

**Symptom.** With a free neighbor, the residents of a shaped link miss over 0.05% of their refreshes for as long as the limit lasts.

**Cause.** The edge sheds down to 90% of the link. A trace showed the misses spread over the whole run, not only where the measurement expired, which fits
effects that enlarge all frames at once.

**Attempts.** While a recurring speed is measured, A asks the sessions above half of it to hand over. B does so at the least frame size of the last 2 s.
`LimitedServer.does_not_oscillate_under_a_lasting_link_limit` allows 0.05% missed, 80 handovers and no recovery.

| Seed | Present: missed, handovers | A | B |
| --- | --- | --- | --- |
| 1 | 0.077%, 54 | 0.042%, 64 | 0.051%, 79 |
| 2 | 0.096%, 58 | 0.031%, 78 | 0.048%, 67 |
| 3 | 0.097%, 50 | 0.035%, 71 | 0.032%, 50 |
| 4 | 0.054%, 42, with recoveries | 0.040%, 100 | 0.067%, 60, with recoveries |
| 5 | 0.097%, 49, with recoveries | 0.034%, 68 | 0.050%, 57, with recoveries |

After unrelated changes of the client, which B's runs include, A took 91 handovers with seed 1. Neither meets all three limits reliably, so neither was kept.
