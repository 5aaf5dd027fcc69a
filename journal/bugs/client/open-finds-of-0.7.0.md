# Open finds in the client and the browser

**Found by** an independent model's test of the clients, on real processes, each with a control. The causes come from reading, and no fix was tried.
[Known issues](../../../docs/known-issues.md) names the tests.

| Symptom | Suspected cause | Proposed fix |
| --- | --- | --- |
| With a first frame of 400 ms and two edges, no join or recovery completes. Each attempt ends with `twin_late`. One edge, or 200 ms, works. | `find_faster_destination` takes the time since `ready_time` for the remaining wait, and the server that it left gets no penalty. | Double the tolerance with each change in one search. Include the first frame in `ready_delay_ms`. |
| A decoder that is ready at once and takes 700 ms for its first picture: recoveries take 2.2 s, and end on the fourth edge. | `try_await_twin` extends its deadline only while `is_creating_decoder()`, which ends with the first submission. | Keep `DecodeQueue::creation_time_` until the first picture. |
| Four synchronous decoders whose `destroy` takes 1.5 s: a recovery 300 ms after a handover takes 2.4 s. | `Presenter::run_work` does not check `can_create_decoder()` for second renderings, and `ApplicationCodec::create_decoder` then awaits all destructions on the video thread. | Check it, and keep a decoder free for a twin. |
| A source at 7 ms drains beside a neighbor at 157 to 227 ms: no attempt starts, and the recovery at the deadline takes 0.8 to 1.1 s. | A departure's probe times out after `reply_timeout` plus the source's round trip. The next has new tags, so late replies teach nothing. | Keep late round trips in `SiteHistory`, or double the timeout. |
| A paused handle with `decode_frame`, or one that never called `get_frame`, holds a drain until its deadline. | Only `get_frame` decodes for the former, so the gate has no pair. The latter's stream stays a twin, whose `should_leave` nobody reads. | Switch without the gate, and fail such a join. |
| A hidden tab does not recover from a crash in 400 s. | Chromium throttles `DeadlineTimer` to 1 Hz. Each round of replies then looks like an outage's end, so `choose_site` awaits the dead site until the statuses expire. | Run the timer in a worker, or do not await a site that was silent in the previous round. |
| At a round trip of 800 ms a page never joins, and a native client does. | `setupTimeoutMs` of 3 s is shorter than a channel's four round trips. | Double it after each cancelled set-up. |
