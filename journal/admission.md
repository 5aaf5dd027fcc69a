# Admission

## Problem

Each overlap renders a session twice, and arrivals come in bursts. Without admission, 50 and then 210 arrivals at a
site that is 85% busy saturate it: its residents miss 11.5% of their refreshes, and only 29% of the admitted handovers
complete (simulated). On real processes they miss 11.5% too, and 53% complete. The design study proposed reserving a
full session's measured cost before a twin starts; it had no measurement of this to repeat.

Figures are simulated unless they say otherwise. [The current figures](../docs/overload.md) have the commands.

## Design

The destination decides alone. Its capacity is the number of sessions whose measured cost fills 95% of its workers, or
`max_sessions` if that is lower. Optional arrivals stop at 96% of the capacity, which is 91% busy. The same burst then
costs the residents no refresh, at a peak of 90.8%.

That first design passed in virtual time, where every frame costs the same. On real processes of a shared machine, the
cost of a frame moved by a factor of two within seconds, and the site stayed at 100% for 15 s at a time: admission
only guards the entrance. The changes below follow from that run.

## What each change gained

| Change | Test | Without | With |
| --- | --- | --- | --- |
| Shed served sessions above the capacity | Real processes, fluctuating cost: samples above 95% | Most of the run | 11 to 14 of 70, at other costs and machine loads |
| Render the source of a handover first | The cost rises from 278 to 400 µs: refreshes missed in the first and the next 4 s | 2,238 and 2,228 | 828 and 0 |
| Hold the capacity for 10 s after an overload | The cost alternates between 400 and 250 µs every 3 s: missed refreshes, handovers | 2.13%, 70 | 0.55%, 42 |
| Limit each 50 ms sample to twice the recent median | One session and an 80 ms stall: capacity, from 788 | About 12, calculated | 752 |
| Subtract the load measured without frames | One session of 100 µs and 2% of idle load: capacity | 36, calculated | 155 |
| Retry a refusal after 2 s, not 1 s | Refusals in the preset (costs of 80 and 83 µs) | 3,599 | 2,017 |

Shedding uses the drain's mechanism, so it consists of ordinary gated handovers, reported as `source_draining`. By
itself it failed in virtual time: a saturated worker spreads its misses over all sessions, so hardly any source
delivered the six consecutive frames that the gate needs, and 4 of 13 excess sessions left in 8 s. With priority for
those sources, all leave.

The hold costs fill: a site whose cost has fallen again stays underused for up to 10 s.

## Wrong guesses

- Queueing at 91% was expected to cost refreshes. It costs none in virtual time, because the clients' phases spread the
  frames over the tick.
- A stall was expected to leave a backlog that makes frames late long afterwards. Ten stalls of 33 ms at 90% cost each
  player exactly ten refreshes, because the worker skips ticks that are 12 ms late. The order of late frames is unchanged.
- The first test of the hold showed no gain, since a shed player does not return for 10 s anyway. The gain comes from
  other players who are waiting for the site.

## Limits

- The guard of 0.05% has not been shown on real processes at 91%. It needs a core of steady speed: even on
  a quiet virtual machine, 139 sessions took 61% to 84% of theirs. A longer hold would avoid repeated overloads at the cost of
  fill, and was not tried.
- Below a capacity of 38 the headroom is one instance, which exchanges and recoveries share.
- Two sites that both stand at 98%, as after a neighbour's drain, exchange nobody until a player leaves.
