#include "client/attempts/source_monitor.h"

namespace twinrender {
namespace {

/// Bounds the time for which a source may have nothing to send, and separately the time between two paced datagrams.
constexpr Duration idle_time_max = get_tick_duration(prediction_tick_count_max);

}  // namespace

Tick get_timely_tick(const PresentationTimeline& timeline, const Stream& source) {
  const Tick tick = source.get_feedback().decoded_tick;
  const std::optional<FrameArrival> arrival = source.find_arrival(tick);
  return arrival && arrival->time > timeline.get_arrival_deadline(tick) + long_round_trip + silence_timeout ? Tick{}
                                                                                                            : tick;
}

Tick get_status_tick(TimePoint now, const PresentationTimeline& timeline, const StreamStatus& status) {
  // The site's clock is late if its feed is slow, and the echoed time is early if the uplink is.
  const TimePoint send_time_min = std::min(TimePoint(status.echoed_time), now);
  const Tick site_tick = get_sealing_tick(status.clock);
  // The timeline does not extrapolate to an arbitrary time, and a later one would make an old status look stale.
  return send_time_min < now - 1min ? site_tick : std::max(site_tick, timeline.get_current_tick(send_time_min));
}

SourceHealth assess_source_health(TimePoint now, FailureDetector& detector, const ClientContext& context,
                                  const Stream& source, bool is_display_paused, bool has_overlap) {
  const StreamStatus& status = source.get_status();
  const DecoderFeedback& feedback = source.get_feedback();
  // A source that has delivered its frames early may use that time to wait for a request or a state.
  const TimePoint delivered_time = context.timeline.get_arrival_deadline(source.get_newest_tick()) - base_slack;
  const TimePoint activity_time =
      std::min(std::max(source.get_activity_time(), delivered_time), source.get_receive_time() + idle_time_max);
  // On a slow uplink, a frame whose update is omitted leaves at its deadline.
  const Duration send_delay =
      context.rate.get_budget().pacing_gap + get_tick_duration(context.uplink.get_update_interval() - 1);
  // Other players also report a long path after a loss burst that this one has shared.
  const bool is_path_long = context.playout.get_timing().is_path_long ||
                            (status.are_paths_long && context.link.get_estimate().time_since_burst > clean_interval);
  return detector.assess_health(
      now,
      {.activity_time = activity_time + std::min(send_delay, idle_time_max),
       .state_tick = status.state_tick,
       .feed_delay = status.feed_delay,
       .round_trip = source.get_round_trip(),
       .queueing_delay = context.link.get_estimate().excess_delay,
       .has_ended = source.get_end().has_value(),
       .clock_epoch = context.timeline.get_clock_epoch(),
       .timely_tick = get_timely_tick(context.timeline, source),
       .is_frame_expected = context.requested_tick > feedback.decoded_tick && !is_display_paused &&
                            feedback.failed_tick <= feedback.decoded_tick,
       .has_overlap = has_overlap,
       .stall_sum = status.stall_sum_ms * 1ms,
       .is_path_long = is_path_long},
      get_status_tick(now, context.timeline, status));
}

}  // namespace twinrender
