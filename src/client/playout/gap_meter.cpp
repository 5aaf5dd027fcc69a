#include "client/playout/gap_meter.h"

namespace twinrender {
namespace {

/// The slack of a clean link is about this, so a frame that is less late needs no more.
constexpr Duration gap_length_min = PlayoutController::base_slack - 2ms;

}  // namespace

TimePoint get_earliest_arrival(const PresentationTimeline& timeline, const Stream& stream, const SentRequest& sent) {
  const Tick state_tick = sent.request.tick - sent.request.state_lag;
  const TimePoint seal_time = timeline.get_arrival_deadline(state_tick) - timeline.get_delay();
  return std::max(sent.send_time + stream.get_round_trip(),
                  seal_time + get_state_transit_time(stream.get_status().feed_delay, stream.get_round_trip()));
}

std::optional<Duration> GapMeter::measure_gap(TimePoint now, const ClientContext& context, const Stream& source,
                                              const RequestLog& requests) {
  if (std::exchange(stream_epoch_, source.get_stream_epoch()) != source.get_stream_epoch() ||
      context.requested_tick - measured_tick_ > RequestLog::capacity) {
    skip_through(context.requested_tick);
  }
  while (measured_tick_ < context.requested_tick) {
    const SentRequest* sent = requests.find_request(measured_tick_ + 1);
    const std::optional<Duration> delay = sent != nullptr ? measure_delay(now, context, source, *sent) : std::nullopt;
    if (sent != nullptr && !delay) {
      break;
    }
    ++measured_tick_;
    if (delay > gap_length_min) {
      length_ = std::max(length_, *delay);
    } else if (delay && length_ > Duration{}) {
      return std::exchange(length_, {});
    }
  }
  return std::nullopt;
}

std::optional<Duration> GapMeter::measure_delay(TimePoint now, const ClientContext& context, const Stream& source,
                                                const SentRequest& sent) {
  const FrameRequest& request = sent.request;
  const TimePoint deadline = context.timeline.get_arrival_deadline(request.tick);
  if (const std::optional<FrameArrival> arrival = source.find_arrival(request.tick)) {
    // The edge has spent the slack on waiting for its feed, and then predicted the state.
    const bool has_waited = arrival->state_tick + request.state_lag < request.tick && arrival->time <= deadline;
    return has_waited ? Duration{} : arrival->time - get_earliest_arrival(context.timeline, source, sent);
  }
  if (now <= deadline || source.get_newest_tick() < request.tick) {
    return std::nullopt;
  }
  if (!context.settings.tuning.is_retransmission_enabled) {
    return Duration{};
  }
  // A resend would have arrived within a round trip of the next frame that did.
  TimePoint next_arrival_time = now;
  for (Tick tick = request.tick + 1; tick <= std::min(source.get_newest_tick(), context.requested_tick); ++tick) {
    if (const std::optional<FrameArrival> arrival = source.find_arrival(tick)) {
      next_arrival_time = std::min(next_arrival_time, arrival->time);
    }
  }
  return next_arrival_time + source.get_round_trip() - get_earliest_arrival(context.timeline, source, sent);
}

}  // namespace twinrender
