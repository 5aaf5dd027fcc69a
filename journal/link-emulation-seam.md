# Link emulation outside the product

## Problem

`Connection` and `SendQueue` held the backhaul delay, the feed throttle and the isolation. About a quarter of their code
served tests only, and every production message passed its branches, release times and a second timer. The dialer, the
worker loop and both daemons tested an isolation flag.

## Options

None was built but the chosen one, and no throughput was measured.

| Option | Assessment |
| --- | --- |
| A TCP proxy process in `lab/` | No seam at all. It adds two hops and a process to every emulated run, which changes the figures, and `backhaul_ms` would stop working for a plain `twinrender edge`. |
| `tc netem` | Needs privileges and a namespace per node. |
| A decorator of `ConnectionHandler` | Sees whole messages only. An isolation must also stall handshakes and heartbeats, and a throttle must split a snapshot. |
| A subclass of `Connection`, from a factory in `LocalNode` | Chosen. Five steps are virtual, and the product's versions contain no emulation. |

The composition root passes one `NodeExtension` to the daemons. Without `emulation = true` it installs nothing but two
endpoints that refuse, so a message takes virtual calls in place of the former branches and clock reading.

One behavior changed: an isolated node now opens TCP connections and stalls them, where it used not to dial. Its peers
see a handshake timeout.
