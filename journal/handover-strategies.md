# Handover strategies

## Problem

A freeze of 0 means little unless the measurement can show a freeze. Two simpler strategies serve as controls, and show
what the twin and the gate each buy.

## Options

Melbourne's rush hour, 2,000 players on 15 sites, seed 1, 60 s, real processes on one machine.

| Strategy | Freeze p99 | Flicker p99 | Request to switch, p50 | Extra frames, p50 | Edge CPU |
| --- | --- | --- | --- | --- | --- |
| `gated` | 0 | 0.33 | 423 ms | 12 | 199 s |
| `ungated`: the twin's first frame, no blend | 0 | 4.63 | 273 ms | 3 | 214 s |
| `reconnect`: stop the source, then start the destination | 66.7 ms | 34.6 | 73 ms | 0 | 207 s |

An earlier `reconnect` run froze for 33.3 ms. The `ungated` run shared the machine with a `gated` one, which then took
216 s. The overlap's cost is
therefore below the noise: 12 extra frames per handover are 0.3% of all frames.

`ungated` keeps the twin's warm-up, so that the row shows the gate and the blend alone. Its flicker comes from the
history buffer, which a twin's first frame lacks. A twin without any warm-up flickers at 27
([similarity gate](similarity-gate.md)).

`reconnect` freezes only briefly, because the source's last two frames are already in flight and a fresh
instance needs only one commit. It still misses at least one refresh, and its picture jumps.

## Decision

`gated` is the default. It alone keeps both the freeze and the flicker limit. The others stay behind `--strategy`.
