# Telling a node's own work from a pause

**Problem.** A pause of over 2.5 s may hide a return to a memory snapshot, so the node takes the gate as a suspect. The event loop measured that
itself, and [took its own work for one](bugs/consensus/own-work-counted-as-a-pause.md).

| Option | Result, by reasoning |
| --- | --- |
| Start measuring with the first event | Covers only the load, and misses a true pause in it. |
| Subtract the duration of each call | Hides a true pause in a long entry. |
| Subtract the thread's CPU time | Misses the waits for a sync, a name lookup, the apply threads or a core. |
| Subtract the process's CPU time | Misses the same waits, and eight busy threads would hide a pause. |
| Measure on a thread that only sleeps | Chosen. It stops only with the process or its machine. With `realtime_priority`, it runs one level above the event loop. |

A snapshot of 1 s within an entry of 3 s caused the gate before, and a plain limit of 2.5 s on the new measurement would have ended that. So if the
event loop was away for over 2.5 s, any pause of over 0.45 s within that time still counts. Below 0.45 s, no pause has ever had an effect.

A process that has not taken part in Raft keeps the limit of 2.5 s. All voters load at once after a power loss, on busy hosts, and a return to such a process
equals a start on an old disk, which the gate covers.

The simulator has no such thread, so there every delay of a node still counts as a pause, which is the stricter assumption for availability.

With this and the two fixes of clocks, seeds 710001 to 710300 passed on each of three to six voters. Five of six voters with 10 million entities
loaded for 9.4 s on four shared cores, and play resumed 1.8 s later.
