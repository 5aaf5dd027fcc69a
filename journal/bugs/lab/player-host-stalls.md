# A stall of the load generator's host counted against the service, and added load

**Found by** a model that compared the gaps of runs on separate machines with a probe's record of stalls.

**Symptoms.** Stalls of the players' hosts coincided with 7 to 55% of the missed refreshes. After 10 s in which such a host lost 40% of its
time, healthy edges used 73 to 88% of their cores instead of about 55%.

**Causes.** Clients ran at their scheduled times, and took their own late requests for a late service. A tunnel's thread on the stalled cores
delayed the kernel's receive times.

**Fix.** Clients learn when their datagrams have left, and measured stalls of the inbound path are subtracted from arrival times. See
[the design](../../load-generator-stalls.md), also for what remains.

**Tests.** `PlayerHostStall` in `player_host_stall_test.cpp`, and `IngressStall` in `ingress_stall_meter_test.cpp`.
