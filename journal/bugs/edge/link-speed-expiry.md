# A link dip limited an edge for minutes

**Found by** two independent models, which tested client histories and the platform.

**Symptom.** After a dip of 2.5 to 6 s, an edge kept its players at 4 frames per second for up to 170 s, and recoveries onto it took up to 134 s.

**Cause.** A measured speed doubled only after 120 s, unless it was below 0.8 of the load just before. An edge that had already adapted to
the dip measured again from its reduced load, and so took the dip for a shaper. Nothing ever tested the link.

**Fix.**

- A measurement holds for as long as the limit has been seen, from 0.5 to 8 s. It then grows, and expires 4 s later.
- A recovery without room discards a measurement that is 0.5 s old, at most every 2 s, and ends the frame rate limit. Arrivals follow once the
  link has carried the residents for 0.3 s.
- For 10 minutes, recent arrivals may only equal the residents or 64, so that a remaining shaper is measured again before a herd fills it.
- If the same speed returns after an expiry, handovers from sites without pressure respect it for 180 s.

**Trials,** in the simulator, with 40 players, a free neighbor, and a link that carries 60% of them for 300 s:

| Design | Refreshes missed from 10 s after the onset |
| --- | --- |
| Doubling after 120 s, as before | 0.065% |
| Expiry alone | 0.146%, with 82 handovers |
| Expiry, and optional handovers respect a recurring speed | 0.058% |

None meets the goal of 0.05% over that span, since each test of the link saturates it. From 60 s on, the last design misses 0.072%,
which [later changes](lasting-link-limits.md) lowered.
A first version discarded nothing while frame rates were limited. Three throttled residents then kept 37 recoveries out. Probing with padding
was not built: it would load the players' radios, and an empty edge has nobody to send it to.

**Cost.** Under a lasting shaper, an edge with limited sessions saturates its link about every 10 s.

**Tests.** `TransientLimit.*_after_a_link_dip`, of which 17 of 24 failed before, and the `LimitedServer` tests of a shaped link.
