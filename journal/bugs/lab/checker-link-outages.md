# Link events and feed limits excused unrelated gaps

- **Found by** a model that tested the checker, runner and simulator independently.
- **Symptom.** An overridden `loss_percent = 100` excused freezes on a working link. An outage of an unused site excused
  893 unacknowledged taps. A harmless `throttle_feed` excused every gap of its edge.
- **Cause.** The checker read each link event alone, ignored its sites for acknowledgements, and took any fault but
  `drain` as a failure of the whole edge.
- **Fix.** Outages come from `LinkSchedule`, which the emulated link uses too. For acknowledgements, only sites that
  served in the last 2 s count. `throttle_feed` explains only gaps whose recorded cause can be the feed.
- **Tests.** `history.Excuses/PromiseTest`.
- **Cost.** None. The simulator's own monitor still takes any throttled feed as an edge failure.
