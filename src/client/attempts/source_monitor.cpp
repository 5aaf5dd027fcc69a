#include "client/attempts/source_monitor.h"

namespace twinrender {

SourceHealth assess_source_health(TimePoint now, FailureDetector& detector, const ClientContext& context,
                                  const Stream& source) {
  const StreamStatus& status = source.get_status();
  // A source that has delivered its frames early may use that time to wait for a request or a state.
  const TimePoint delivered_time =
      std::min(context.timeline.get_arrival_deadline(source.get_newest_tick()) - base_slack,
               source.get_receive_time() + get_tick_duration(prediction_tick_count_max));
  const TimePoint activity_time = std::max(source.get_activity_time(), delivered_time);
  // The site's clock is late if its feed is slow, and the echoed time is early if the uplink is.
  const TimePoint send_time_min = std::clamp(TimePoint(status.echoed_time), now - 1min, now);
  return detector.assess_health(
      now,
      {.activity_time = activity_time + context.rate.get_budget().pacing_gap,
       .state_tick = status.state_tick,
       .feed_delay = status.feed_delay,
       .round_trip = source.get_round_trip(),
       .queueing_delay = context.link.get_estimate().excess_delay,
       .has_ended = source.get_end().has_value(),
       .clock_epoch = context.timeline.get_clock_epoch()},
      std::max(get_sealing_tick(status.clock), context.timeline.get_current_tick(send_time_min)));
}

}  // namespace twinrender
