# Capacity was summed over workers

**Found by** an independent model that tested the world and the edge.

**Symptom.** With frames of 8.5 ms, three workers accepted a fourth session, which missed up to 10% of its refreshes. Eight sessions on one of
three workers fell to as few as 3 frames per second when their cost rose, while the edge reported a utilization of 0.33. Recoveries onto an
unused edge were packed the same way.

**Cause.** Admission, shedding and frame rate limits saw only the sum over the workers, and placement filled one worker to half before it used
the next. A session cannot move, because a renderer is called from one thread and its datagrams name the worker.

**Fix.** A session starts on the worker with the most spare capacity. Admission counts the whole sessions that each worker has room for, by
its own cost if it is loaded. The headroom still derives from the sum, or three such workers would admit only two joins. A `WorkerRegulator`
per worker sheds and limits the sessions of a worker that is overloaded by itself.

**Cost.** A lightly loaded edge now wakes up to one worker per session, instead of one in all. That CPU time was not measured.

**Tests.** The four `LimitedServer` tests with `worker` in their names.
