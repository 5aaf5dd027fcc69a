# Warming a twin up

## Problem

A new renderer lacks exposure, particles and history. If it simply renders until it matches, the overlap costs 92 frames
at the median. The limits are 20 frames at the median and 40 at p99, including 3 to 4 frames in flight.

## Options

Rendered frames until the gate opens, p50 / p99, from `gate_experiment` (600 seeds). "Replay" passes the client's recent
poses to `Renderer::advance`, and "live" passes current scenes; neither rasterizes. The gate needs at least 6 frames.

| Warm-up, ticks | Design study | Street | Tram | Crowd, 8 taps/s |
| --- | --- | --- | --- | --- |
| None | 86 / 128 | 92 / 122 | 92 / 120 | 92 / 121 |
| Live 60 | 13 / 16 | 32 / 62 | 32 / 60 | 32 / 61 |
| Replay 60, live 12 | | 21 / 49 | 21 / 49 | 21 / 49 |
| Replay 120 | | 7 / 11 | 8 / 11 | 9 / 25 |
| Replay 120, live 6 | | 7 / 10 | 8 / 10 | 9 / 19 |
| **Replay 120, live 12** | | 7 / 10 | 8 / 10 | 8 / 13 |
| Replay 120, live 24 | 13 / 16 | 7 / 10 | 8 / 9 | 8 / 10 |

Replay does most of the work, and needs all 120 ticks: four time constants of exposure. It costs about 6 µs in total
(53 ns per `advance`). Live ticks matter only in the crowd, where more bursts are alive than the 4 taps that the avatar
records. Twelve bring its p99 from 25 frames to 13; another twelve would save 3 frames for 200 ms of overlap. Warm-up and
matching then take 19 to 20 ticks at the median.

The "live 60" row differs from the design study because the study's twin initialized exposure from its first measurement.
Ours starts at a neutral gain, so that a cold twin differs even when the head is stationary.

## Renderer choices that make twins converge

These were designed in, and not measured separately.

- **History rounds towards the new frame.** With rounded 8-bit averages, a history within 3 levels of a still scene can stop
  changing, and two twins would differ for ever.
- **History is clamped to 15 levels around the new frame,** as in temporal anti-aliasing. An error of any contrast then
  decays to 4 levels within 4 frames. After a late pose or a predicted frame on one twin, the tests require frames to match
  again within 6 ticks.
- **Exposure meters a 16x4 probe of the backdrop.** It needs neither pixels nor entities, so past poses reproduce it.
- **Animation depends on the tick and on entity ids,** never on the renderer's age.
