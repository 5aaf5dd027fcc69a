# Stalls of the load generator's host

## Problem

A simulated device never stalls, but its host does. On 63 virtual machines, 28 and 22% of two runs' missed refreshes came within 130 ms of a
delay of over 20 ms on most paths into the player's host, and 17 and 19% with such a stall of one of its cores. There were two causes:

- **A late request looked like a late edge.** Clients added playout delay, parity and second renderings.
- **Kernel timestamps were late too.** The machines' tunnel is a process on the same cores.

## Design

No gap is excused afterwards, so every checker reads the same history in the same way.

1. **The client learns when its datagrams have left** (`Client::record_send_delay()`). It corrects the send time of its requests, the
   echoed round trip and the round trip of probes. The edge still gets the request late, and renders at its deadline with an older pose.
2. **A tap that is due in a stall is created at its end.** The rate stays the same.
3. **A stall of the inbound path is subtracted from arrival times** (`IngressStallMeter`), with `--relay` only. Three hosts without edges send
   each thread a heartbeat every 6 ms. A stall is the longest unbroken stall of one core, as a probe thread per core sees it, within a silence
   of 8 to 250 ms from all hosts. A bundle gets only the part that lies in its own excess transit time, and only until later heartbeats have arrived.
   The clients wait meanwhile, since they could not take back a missed refresh.

`host_stall_us` records each frame's correction, and the report's figures `with_host_stalls` count every frame that needed it as missed.
They are not those of the earlier generator, whose clients would have added playout delay.

## Options

Simulated, with 20 players on one host and no loss. Each cell is the longest lead in ms, the bytes against the control, and the tap p99 in ms. The control has 34, 0%, 92.

| Option | 80% in 1 to 10 ms | 60% in 10 to 40 ms | 100 ms each second |
| --- | --- | --- | --- |
| Before | 49, +14%, 93 | 132, +24%, 147 | 49, 0%, 153 |
| Send delays alone | 34, 0%, 93 | 34, 0%, 106 | 34, 0%, 151 |
| Postponing all timeouts and taps alone | 49, +22%, 94 | 132, 0%, 125 | 34, 0%, 94 |
| Both | 34, +1%, 94 | 34, +1%, 104 | 34, 0%, 94 |

Postponing only the taps gave the same figures. With 100 players, 0.1% loss and a longer path, it missed 41 refreshes in six patterns against 66 to 72, so timeouts keep their times.

- **Sending ahead by the emulated delay** covers 3 ms, and needs a relay to hold the datagram. The relay now does that, to save packets.
- **Shifting replies back by the request's delay** was not built. It would hide a late feed or edge by as much.
- **Any lag of a player thread within 1 s as the evidence** for a stall was built first, and was wrong. Under 40% theft, a planted pause of the whole network
  of 150 ms in each second cost 0.11 to 0.19% of the refreshes instead of 3.1 to 3.5%. The probe threads replaced it.
- **Lowering the generator's own cost.** The profile is flat: 30% kernel, 8% the client's cache misses, 6% copies, and nothing else above 3%. Nothing was changed.

## Results

Real processes on five cores, in runs of 20 s with a real-time thief on the players' two cores for 10 s. The hypervisor stole nothing. The tunnel is a
user-space forwarder on those cores. Each figure is one run. The later build also has the same day's changes of playout and second renderings, which affect the load.

| Players' host | Missed, %, before | After | Frozen, before | After | Bytes per frame, before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 720 players, no theft | | 0.001 | | 0 of 292 | | 733 |
| 40% theft in 1 to 10 ms, 95 to 97% of the supply | 0.078, 0.094 | **0.085, 0.68** | 0 of 579 | **8 of 588** | 1,128, 1,156 | 739, 780 |
| 160 players, 80% | | 0.046 | | 2 of 65 | | 752 |
| Tunnel, 300 players, no theft | | 0.006 | | 0 of 120 | | 782 |
| Tunnel, 40% | | 0.014 | | 0 of 127 | | 1,167 |
| Tunnel, 60% | 0.082 | 0.025 | 1 of 128 | 0 of 121 | 1,040 | 1,015 |
| Tunnel, 80 players, 80% | | 0.038 | | 0 of 33 | | 1,699 |
| Tunnel, 200 players, stalls of 50 to 200 ms | 3.3 | 0.053, 0.018 | 17 of 86 | 0 of 172 | 1,211 | 1,184, 1,067 |

After the theft of 40%, the edge hosts used 73 to 88% of their cores before, and 52 to 70% now, as without theft. In the last row, the correction saved 26,080 refreshes.
For 18 of them it exceeded the stalls that a separate real-time probe had recorded. That probe omits stalls below 8 ms, so it cannot confirm the rows with short slices.

| Planted fault, behind the tunnel | Missed, %, without theft | With 40% |
| --- | --- | --- |
| Each edge stops for 180 ms every 2 s | 5.05 | 5.16 |
| The edge hosts' packets are held for 150 ms each second | 3.39 | 3.57 |
| All packets are | 3.44 | 2.49 |

The first design had three alternating runs on 32 idle cores. Stalls of 50 to 200 ms behind the tunnel missed 0.7 to 2.6% against 5.9 to 6.6%, with 300 players.
Generators at their limit were worse: 600 players at 40% missed 10 to 24% against 0.2 to 9.5%, and 120 behind the tunnel at 80% missed 3 to 20% against 0.4 to 0.7%.
The search for a delayed request then read the whole log, and clients waited in every silence.

On 63 machines, that design had 0.93 and 1.46% of frozen handovers, and 1.58 and 3.05% with the stalls.

## Limits

- **A loss during a stall counts against the service**, as `client_late`. The request for the resend leaves late, and the client no longer keeps playout delay for that.
  Simulated at 0.1% loss, 60% theft in slices of 10 to 40 ms costs 0.05% of the refreshes, against 0.002% before.
- **A generator near its CPU limit misses more than before**, for the same reason. `loadgen_lag_p99_ms` shows it.
- An edge stops 12 ticks after the last request, so a stall of about 190 ms or more costs refreshes. Pose age and view error include every stall.
- Stalls of the tunnel below 8 ms remain as jitter, for which clients add parity.
- A pause of the whole network is subtracted for as long as one core happened to stall within it.
- Without `--relay`, or with fewer than two other hosts without edges, arrival times are not corrected.

## Slowed hosts in scenarios

`limit_cpu` stops one edge once per 100 ms, and its fault record excuses gaps. `[[host_slowdowns]]` instead follows `[[node_stalls]]`, which has no record.
It stops several nodes in the same random slices. `run` uses SIGSTOP, since a real-time thief needs privileges and would hit every process on its cores.
