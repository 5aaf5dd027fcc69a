# Starved servers

## Problem

With [every frame remote](remote-city.md), hosts lost 10 to 55% of their CPU time in short pauses. In a city of 40,000, the 11 of 130 edge hosts above 30% missed 2.8% of
their refreshes, and only 74 players left a slow server in 60 s. From reading, there were three causes:

- An evacuation needed three pauses of 83 ms, nine periodic ones, or failures for 5 s.
- The lateness saturated at 150 ms, or was 1,000 ms for any slow server, so a host at 10% looked like one at 50%.
- The silence detector had its own notion of a stalling source, in five conditions that had been [added one by one](stolen-time.md#what-failed).

## Design

One measure, `StallSum`, serves all three. [The manual](../docs/failures.md#a-stalling-edge) has the rules.

- The client decides, by comparing two servers, so there is no verdict to hold or to back off. It announces a sibling handover only after a probe has found a healthy
  sibling, and 200 ms earlier than others, since added lead protects only the frames that are requested afterwards.
- A source counts with its own pauses and the silences that the player has witnessed, but a destination also with the freezes that its clients report. Bad radios then
  move nobody to an empty sibling.
- 30 of the crowd's 38 sites have one or two servers, which share a host. Their players need a neighbor, at the price of the guard on overdue handovers, so that takes freezes of their own.
- A slow server that is still starved stays slow. It loses no frames once it is empty, and would get its players back after 12 s.

## Taps

The limit of 149 ms rested on a prediction of each input's tick, made about 130 ms before the display. If a stall delayed the input by one tick, the frames that were already
requested lacked it, and it appeared at the full state lag, about 190 ms after the tap. A margin on the prediction would cost every input a tick of slack. The request now names
the input, and the edge waits for its state until the frame's deadline. With pauses of 80 ms every 3 s beside the short ones, the p99 fell from 166 to 149 ms, and with pauses of 100 ms from 191 to 159, since a tap at their start
cannot arrive in time. The 149 ms were one seed's: over 16 seeds of ef0c3495, the p99 is 149 to 164 ms, and five are within 150. That test is now an expected failure. With pauses of 70 ms, six seeds have 149 ms, and 158 to 163 without the wait. A slow uplink names none: the two bytes made recoveries at 64 kbit/s slower for 7 of 16 seeds, and faster for one.

## Results

Simulated rush hours of 400 players for 30 s, on four sites of three servers, with 6 ms of base delay. Pauses are random and last 10 to 40 ms. With a *tail*, 3% of them last 40 to 150 ms.
Each row is one run, and the changes were built together. Rows in which all servers stall have no evacuation, so they show the other two.

| Stolen time, seed | Frozen handovers | Missed % | Tap p99, ms | Cancelled hedges |
| --- | --- | --- | --- | --- |
| A quarter of the servers at 10 to 45%, 1 and 2 | 0, 0 before; not run after | 0.004, 0.002 | 149, 148 | 1, 0 |
| The same with a tail, 1 | 0 of 154, then **2 of 183** | 0.013, then 0.006 | 149, then 149 | 0, then 7 |
| All at 8 to 12% with a tail, 1 | 2 of 153, then 0 | 0.105, then 0.098 | 188, then 149 | 48, then **194** |
| The same, 2 | 15 of 146, then 14 of 153 | 0.170, then **0.200** | 196, then 149 | 13, then **200** |

Pauses of up to 40 ms alone cost almost nothing, which was my wrong guess: the playout delay covers them. Only the tail reproduces the real figures. An evacuation
trades missed refreshes for handovers that may freeze. The further hedges all came in the first 10 s, while the sums were small.

## What failed

- **Deducting all of a player's silences from the stated sum.** Under a CPU quota of a quarter, the two are equal, so 26 of 40 evacuations switched without the gate in a stall of 75 ms. Only
  the silences that the sum does not explain are deducted now. They must be, or a source that paces its frames and cannot pass the gate would keep its players.
- **Evacuating to any server that is not slow.** An empty server loses no frames, so 27 of 60 players moved between equally bad ones.

## Costs

With a pause of 130 to 190 ms in every second, 33 handovers of 36 players froze, since such a pause lies in each window.

The first long stall of a server with a small sum, and any stall of only its network, again moves players without the gate after 130 ms. In three alternating pairs of runs of the remote crowd,
with the first deduction, there were 6, 20 and 68 ungated switches against 38, 9 and 11. A crash of a starved server still takes up to 450 ms.
