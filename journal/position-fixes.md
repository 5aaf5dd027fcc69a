# Position fixes

## Problem

The filter of [site-selection.md](site-selection.md) assumed noise and isolated outliers. A first fix at (0, 0) stayed the
projection's origin, which doubled east-west distances at a latitude of 60° for the rest of the session. Of the 15 cases in
`tests/selection/position_fix_test.cpp`, that filter failed 12.

## Changes

| Fault | Before | Now |
| --- | --- | --- |
| The first fix is far away | It stayed the origin | The origin follows the estimate in steps of 20 km |
| A placeholder such as (0, 0) | It chose the site | A fix over 1,000 km from every site is used only for lack of any other |
| Three outliers in a row | Always a jump | They must agree with each other and span 0.8 s |
| A jump that no vehicle can make | Followed at once | It must last as long as the track has, up to 8 s |
| One wild fix, passed on every refresh | A jump after 50 ms | An exact repetition is no new evidence |
| A fix repeated in a tunnel | The noise estimate fell toward 1 m, and the damping with it | Repetitions do not enter the estimate |
| A gap | The outlier limit grew without bound, and motion was extrapolated for 6 s | The limit grows for one sample interval and 2 s, and extrapolation stops after one and a half |
| A cached first fix | Left after eight samples | Left at the confirmed jump |

## Rejected without a trial

- Waiting for a second fix before the join would avoid joining at a cached one, but delays every join by up to 1 s.
- Ignoring exact repetitions altogether would strand a player whose receiver pins its position at a standstill, and would
  never move a client with noise-free positions.
- Refusing every fix far from all sites would leave a developer with made-up coordinates without frames.

The cost: a real jump faster than 50 m/s is followed after up to 8 s, which counts as an overdue handover.

In a simulated rush hour with 200 players, 30% stale and 20% missing fixes and 5% outliers of 3 km gave 162 handovers instead
of 161, none of them overdue or a return.

## The resulting behavior

| Fix | Effect |
| --- | --- |
| Over 1,000 km from every site, such as (0, 0) | Ignored once any other has come. As the first, it starts the join after 1.2 s. |
| A cached first fix from another district | The player joins there, and hands over after three real fixes. |
| Wild, or missing | The player stays. |
| A jump that a vehicle can make, as through a tunnel | Followed after three fixes that agree, and at least 0.8 s |
| A jump faster than 50 m/s | Followed once it has lasted up to 8 s |
| One fix repeated exactly, away from the track | Followed after 15 s |
