# Engine processes

## Problem

A study ran an OpenGL ES game and Godot 3.2.3 in one process per session, behind a hand-written `Renderer`. With 4 ms per frame, two
cores admitted all 16 players, who missed half their refreshes. One hung engine froze all 11 other players. Godot loaded in 0.55 s,
took 1.6 ms per frame and 161 MB, and exited in 0.8 s. Every studio would have written its own supervision, too.

## Transport

| Option | Outcome |
| --- | --- |
| Rings with atomic indices and a futex in shared memory | Not built. The edge would have to validate each index, and could not wait for a futex and an exit at once. |
| Frames over a socket, as in the study | Two copies in the kernel, and a partial frame blocks the reader |
| **Requests and replies on a `SOCK_SEQPACKET` socket, scenes and frames in a sealed memfd** | The edge reads nothing but pixels from memory. A reply is 16 bytes that are valid for any value. |

The edge copies each frame, so that an engine cannot change it between the checksum, the signature and the encoder.

A supervisor thread per engine waits for the socket and a pidfd. Waiting in `submit_frame()` would save that thread, but would allow
only one frame in flight, and would not notice the exit of an idle engine. A timeout counts at most 400 ms per check, so that a
paused machine does not lose all its engines.

## Cleanup after SIGKILL

| Option | Why not |
| --- | --- |
| The engine exits when its socket closes | A hung one does not |
| `PR_SET_PDEATHSIG` | It reaches only the child, not the Godot that a script or a bridge has started, and `posix_spawn()` cannot set it |
| A PID namespace or a cgroup | They need privileges that the systemd unit denies |
| A watchdog process | One more process, which can be killed as well |

The edge instead keeps both ends of a pipe with `O_ASYNC`, whose owner is the engine's process group and whose signal is `SIGKILL`.
However the edge ends, the kernel closes one end first, and the other signals the group.

## Accounting

The pool measures the processes below each renderer's thread, so it also counts an engine that a game starts by itself. The
supervisor adds the leader's CPU time, which the pool reads only after a call, and the device time that the engine claims, limited
to the time for which its request was the oldest.

## Godot

Debian ships no GDNative headers, and its binary exports no API. A script's `File` refuses pipes and sockets. So a bridge in C relays
over loopback TCP. Godot runs with `--fixed-fps 60 --disable-render-loop`, and draws offscreen once per request.

The first pictures showed a twin's particles flying three times as high as the source's. The scene had used `preprocess`, and now
simulates 60 ticks before it reports that it is ready. The gate had accepted that twin, as a mask allows.

## Runs

All used the installed package on four cores of a 32-core virtual machine whose other cores were saturated.

Godot at 256x144 px with `inter`: six players shuttle for 110 s between two sites 222 m apart, 9 s per ride, on the reference link. The
first run predates the client's allowance for render latency.

| Game | Stolen CPU | Completed | Frozen | Freeze p99, ms | Missed | Predicted | Load generator's lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Godot | 11.8% | 54 of 54 | 13 | 83 | 0.39% | 98% | 10 |
| Godot | 26.4% | 53 of 53 | 46 | 133 | 5.66% | 95% | 20 |
| Godot | 6.5% | 54 of 54 | 3 | 17 | 0.09% | 63% | 9 |
| Godot | 7.7% | 54 of 54 | 4 | 17 | 0.38% | 97% | 11 |
| Stand-in, at the same time | 7.7% | 54 of 54 | 5 | 33 | 0.13% | 51% | 12 |

The stand-in game froze as often, so these runs cannot separate Godot's freezes from the machine's.

The study's overload was repeated with an engine that uses this interface: 16 players, two cores, 24 workers and 4 ms per frame.

| Stolen CPU | Admitted | Missed refreshes |
| --- | --- | --- |
| 2.5% | 5 | 1.2% |
| 3.1% | 6 | 0.8% |
| 16.2% | 6 | 4.2% |
| 23.6% | 6 | 19.7% |
| 25.1% | 6 | 26.7% |

Six sessions need 72% of two cores, so admission leaves no room for a quarter of stolen time.

Its hung engine was repeated once: `SIGSTOP` to one of 12 engines on four workers froze none of the other 11 players. The study's
timings of Godot were not repeated.

## Runs on a quiet machine

The machine had 32 cores, and other benchmarks ran on other cores. The study's overload, on its own engine processes, admitted 5 or 6 players in 12 runs at 3cf7ff5. They missed 0.4% once and
otherwise nothing, as in 7 runs at 43beb6e. One run each of its other cases passed there: the hung engine, the fence (16 sessions), the recovery with a load of 3 s (100 ms), the start (2.2 s) and the events of a load.

On a busy machine at 3cf7ff5, its particle completed 4 of 4 handovers once the renderer wrote a mask. With a destructor of 200 ms and 39% stolen time, four sessions closed beside eight, of which one missed a refresh.
A `SIGTERM` to the edge alone, as with `KillMode=mixed`, then drained all eight without a freeze or a failed engine. No systemd ran.

`benchmarks/godot_handovers.sh` ran on eight cores:

| Commit | Handovers per run | Cancelled | Frozen | Missed refreshes |
| --- | --- | --- | --- | --- |
| 3cf7ff5 | 80 to 84 | 0 | 9, 4, 2, 4, 3, 3 | 12, 5, 3, 11, 4, 5 |
| 43beb6e | 64 | Not printed | 2, 2, 2, 1, 2, 1 | 3, 2, 2, 2, 5, 1 |

**These runs missed the goal of a p99 freeze of 0.** Of the 12 gaps at 43beb6e, nine were on the source, 8 to 13 ticks before the switch, which is when the overlap starts. Each concerns one player.
The next frame arrives 7 to 20 ms late, and in three cases the previous frame had an old pose, so its request was late or lost. Two guesses found no support at first:

- Godot compiles a shader for its first mask. Its first masked frames took 2 to 3 ms of CPU time at the median, and over 10 ms in 2 of about 55, at 35% stolen time.
- Two images stall the bridge's TCP connection for a delayed acknowledgement. A model of that exchange had no stall at the first pair.

## The freezes at the overlap

The second guess was right, and its model was misleading. A bridge that logged each request's duration beside Godot's CPU and run-queue times showed
requests of 30 to 55 ms in which neither process ran or waited for a core. Nearly all had a mask, at any frame of the overlap. The bridge now sets
`TCP_QUICKACK` before it receives the images. Each row is one run of the benchmark's scenario on eight cores, at e6bce1f with that logging bridge:

| Bridge | Stolen CPU | Frozen handovers | Such requests among those with a mask |
| --- | --- | --- | --- |
| Before | 13.9% | 2 of 160 | Run-queue times not recorded |
| Before | 2.7% | 5 of 160 | 2 of 15,948 |
| Before | 3.7% | 2 of 64 | 8 of 3,720, and none of those without a mask |
| **`TCP_QUICKACK`** | 0.7% | **0 of 160** | 0 of 17,212 |
| Each process draws one of both | 1.4% | 2 of 160 | 5 of 5,505 without the option, and 0 of 10,243 with it |

The last row separates the option from the stolen time. Why Godot's socket waits for the acknowledgement is not known: it has `TCP_NODELAY`. A model in Python
stalled alike only without that option, and then not with `TCP_QUICKACK`. BBR's small window while it probes the round trip was a wrong guess. The pose age p99
was 36 ms in the run without stalls, and 136 ms in the others. No test reproduces the stall. Stolen time still freezes handovers.
