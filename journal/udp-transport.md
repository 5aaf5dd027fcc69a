# UDP transport

## Problem

The design study measured 4.6 µs to send one datagram, with or without `sendmmsg`, and 5.2 µs for three with
`UDP_SEGMENT` against 13.8 µs separately. Four separate datagrams would use up the edge's whole budget for a frame.

## Measurements

We repeated this through `UdpSocket` with `transport_benchmark`: loopback, batches of 16 frames, one core of a shared
AMD EPYC virtual machine. On loopback the sender also pays for the kernel's receive path.

| Frame | Offload | Send | Receive |
| --- | --- | --- | --- |
| 1 datagram of 100 bytes | off | 4.7 µs | 0.7 µs |
| 1 datagram of 100 bytes | on | 4.7 µs | 0.7 µs |
| 4 datagrams of 1,100 bytes | off | 16.4 µs | 2.2 µs |
| 4 datagrams of 1,100 bytes | on | 4.4 µs | 0.7 µs |

The cost is per pass through the network stack, and hardly depends on size. `UdpOptions::is_offload_enabled` therefore
saves 12 µs per frame at the edge and 1.5 µs at the receiver, and nothing on the uplink.

## Decisions

- **One message per `send_segments` call.** On loopback the kernel steers a segmented message whole, by its first
  datagram. Merging the uplink datagrams of a load generator's players would send them to the wrong workers, and would
  give the edge a cheaper receive path than real clients do. For the same reason the sockets of a group do not use
  `UDP_GRO`.
- **The kernel steers to workers.** A four-instruction classic BPF program reads `worker_index`, so no datagram passes
  between threads, and a client whose address changes keeps its worker.
- **A second process cannot join the group.** With `SO_REUSEPORT`, a second edge started by mistake would share the
  port silently. The first socket binds without the option and sets it afterwards, so that this bind fails in a second
  edge, with no interval in which two can succeed.
- **A refused message is a loss.** `EAGAIN` and routing errors are counted and the rest of the batch is sent. A frame
  that waited for buffer space would miss its refresh anyway.
- **Callers poll on a timer.** A sleep and wake-up costs about 40 µs of CPU on this virtual machine, several times the
  work for one frame.
