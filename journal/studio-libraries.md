# The libraries that a studio links

All times come from a shared machine with a load average of 20 to 55 on 32 cores, so they are noisy.

## Who runs the client's timer

The client sends each tick's pose at a deadline that falls between two refreshes, and timestamps datagrams on arrival.

| Option | Result |
| --- | --- |
| The engine polls once per refresh | Not built: the pose would go out up to one refresh early or late, and every round-trip sample would include up to one refresh of waiting. |
| The engine polls a descriptor and a deadline | Not built: each engine would have to write the same thread. |
| One thread per handle, with one lock | Chosen. Calls put datagrams in a queue and wake the thread, so the lock is never held during a socket call. |

Over three runs of `examples/play.c` on loopback, each with one handover (873 frames of 128x72), `get_frame` took 20 µs
at the median, 113 µs at p99 and 326 µs at most, including the wait for the lock. No handover froze. Pose age was 34 ms;
that program sets its pose only once per refresh.

The first decode callback threw from `get_encoded_size_max()`, on the wrong guess that only encoders need it. The only
symptom was `TWINRENDER_ERROR_INTERNAL`, which is why `twinrender_status` now carries the cause.

## Shared or static

Exporting the static modules would make a studio install our development packages, and a backport. Two shared libraries
with version scripts export the C API and two C++ functions, so the CMake package has no dependency. The `twinrender`
program stays statically linked to the modules, so that it is one file to copy.

Intel's AES-GCM makes the client library 13.1 MB (stripped), against 2.5 MB (unstripped) with OpenSSL's. Substituting
OpenSSL's at link time worked until `AesGcm` got an inline key schedule. The library now follows the build's option.

## The determinism check

A `Game` has one `GameLogic`, so two replicas in lockstep share any state that it wrongly keeps outside `World`, read
the same values from it, and agree. The second replica therefore repeats 60 ticks after the first has finished them, as
GGPO's sync test rolls back. The tests plant five defects: a global counter, a value cached from an earlier tick, an
unwritten pixel, a dependence on entity order, and a changed build. All are found, and the four whose tick is known are
found at that tick. The default check (3,600 ticks, 32 players, 4 rendered) takes 0.4 s for the stand-in game.

## What was tried on the packages

They were built from a fresh clone, installed with APT and purged. From another directory, both games ran a rush hour of
60 players at the same time: each completed 21 of 21 handovers with a p99 freeze of 0, and kept every promise. Both
missed the guard on missed refreshes (0.063% and 0.070% against 0.05%), with the load generator up to 272 ms late.

The machine does not run systemd, so the units were never started. `systemd-analyze verify` passes and
`systemd-analyze security` rates them 1.8. Their commands ran by hand as the service user, and the 60 system calls that
`strace` saw in an idle logic node and edge are all in `@system-service`.

## The client alone, and aarch64

The client linked the server's socket, with its batching, offload and BPF steering, for two datagrams per tick. It now has
four functions of its own. Asio would be portable, but needs a timer and two more system calls for each precise wait.
Highway's SVE vectors have no operators, so only NEON is compiled. The test unpacks Debian's arm64 packages instead of adding
an architecture to the system, which would tie the versions of the host's libraries to them. It takes about 4 CPU-minutes to
compile and 7 s to play.
