# Reconnecting edges delayed commits on a voter with one core

**Symptom.** When 236 edges reconnected at once, other players' acknowledgements took up to 1.1 s, although the TLS handshakes had left the Raft thread.

**Trace.** With 120 edges and each voter pinned to one core, the Raft thread ran for 70 to 210 ms of each burst, and waited in the run queue for 560 to 1,240 ms (`/proc/PID/schedstat`, five bursts, 32% stolen time).
The pool had four threads, since it counted the machine's cores and not the process's, and each had the Raft thread's priority.

**Fix.** The pool follows the affinity mask, and its threads add 10 to their niceness. The idle class was rejected: beside any other busy process, a handshake would then outlast its 2 s timeout.
Test: `ConnectionTest.a_handshake_thread_has_a_lower_priority_than_the_event_loop`.

**Result.** On a quiet machine, with this fix and [the order of the steps](handshake-collapse.md), 236 edges reconnected five times within 1.5 s each. Acknowledgements took at most 99 ms, no gap exceeded 16 ms, and the Raft thread waited 76 to 111 ms in the
run queue per burst. Earlier repetitions had 42% stolen time, and showed nothing.
