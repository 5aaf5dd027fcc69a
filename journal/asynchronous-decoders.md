# Asynchronous decoders and surfaces

## Problem

`twinrender_decoder.decode` had to return its pixels. MediaCodec, VideoToolbox and WebCodecs return a picture later, often only after further
input, and as a surface that is costly to read. A blocking wrapper cannot serve a decoder that holds frames at all, and any other gets 11 ms per
frame for both streams. The browser prototype needed JSPI to suspend the call, which iOS has only from version 27.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How results arrive | The client polls the decoder, or the application reports | It reports. Polling needs a timer in the client, and adds its period. |
| How work leaves | The application polls a command queue, or callbacks | Callbacks, as video work without the lock, so they may report at once. A queue would need a wake-up call as well. |
| When a decoder is ready | Inferred from its first picture, or stated | Stated. The client then needs no guess to tell a slow creation from a hang, and the application no queue. |
| After a failure | Keep the decoder, or replace it | Replace it. WebCodecs closes a decoder at any error. |
| Who frees a displayed surface | The client, at the next frame, or the application | The application, which alone knows when its GPU has finished. |
| The latency estimate | A maximum, a mean or a median of 31 | The median. If a picture waits for a later frame, each gap of the link is a sample, and the slack covers those already. |
| Synchronous decoders | A second path, or an adapter | An adapter, whose calls finish at once. Their tests pass unchanged. |

Only the chosen options were built. The latency adds to the lead once, whereas the decode time counts once per stream.

## What failed

- The latency first came on top of the whole budget near a handover. Simulated, the tap latency's p99 was 200 to 203 ms. The limit on the lead now includes it,
  which gives 148 to 158 ms with latencies of 34 to 50 ms. With 1 ms it is 69 to 92 ms.
- With four surfaces and two held frames, every handover was cancelled. The source started late and never caught up, since each surface waited for a refresh
  before the next frame could be submitted. A surface is now released at once if a later one is due and frames wait.

Submitting without a bound was rejected by reasoning: a decoder that waits for a free surface would look slow, the lead would rise, and the client would
hold still more surfaces. Hence `frame_count_max`.

## Real processes

`benchmarks/decoding/late_decoder.py` runs 40 applications, two edges and four voters on four cores, through the installed library. The decoder takes
60 ms to create and holds two frames. Each application counts its own missed refreshes, also those for which it woke too late.

These are all runs. The machine was shared, and its host took CPU time from the four cores:

| Decoder | Handovers | Frozen | Freeze p99 | Missed refreshes | Of those, asked for in time | Stolen CPU time |
| --- | --- | --- | --- | --- | --- | --- |
| Surfaces | 200 | 167 | 117 ms | 3.4% | not recorded | 31% |
| The library's own, as a control | 120 | 18 | 33 ms | 0.18% | not recorded | 8.3% |
| Surfaces | 200 | 159 | 100 ms | 1.7% | not recorded | 47% |
| Surfaces | 201, one cancelled | 188 | 100 ms | 3.3% | not recorded | 47% |
| Surfaces, 12 applications | 36 | 17 | 50 ms | 1.6% | 0.35% | 35% |
| Surfaces, beside idle-priority loops that keep the cores awake | 200 | 82 | 100 ms | 0.94% | 0.16% | 8.5% |
| **Surfaces, with those loops** | **200** | **0** | **0** | **0.0005%** | **0** | **0.8%** |
| Pixels | 200 | 33 | 33 ms | 0.64% | 0.20% | 11% |
| Pixels, with those loops | 200 | 41 | 33 ms | 0.36% | 0.03% | 7.9% |

Only the run with little stolen time has a freeze of 0, and no such run exists with pixels. In the others, most of the missed refreshes are late wake-ups of the
application itself, and the control freezes too. The mean pose age was 94 ms in that run, and 40 ms in the control. In the simulator, no refresh is missed in 140 handovers with seven kinds of decoder.

At 3cf7ff5 on a quiet machine, three runs each with pixels and with surfaces froze none of 960 handovers. They missed at most 0.002% of the refreshes, at a mean pose age of 52 ms.
