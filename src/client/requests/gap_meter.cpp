#include "client/requests/gap_meter.h"

namespace twinrender {
namespace {

/// The resends of one loss arrive within this time.
constexpr Duration episode_duration = 100ms;
/// On the reference link, about one resend in ten minutes is late.
constexpr Duration recurrence_interval_max = 30s;
/// A blackout of one tick in every second loses less.
constexpr double blackout_loss_share_max = 0.02;

/// True if one resend after an isolated loss explains the delay of arrival. A frame with an older pose than its
/// request's has also lost that request, and only a gap of the radio takes both directions at once.
bool is_single_resend(const ClientContext& context, const Stream& source, const SentRequest& sent,
                      const FrameArrival& arrival, Duration delay) {
  return arrival.is_resent && arrival.pose_time >= sent.request.pose.sample_time &&
         !context.link.get_estimate().has_long_bursts() && delay <= base_slack + source.get_round_trip() + tick_period;
}

}  // namespace

TimePoint get_earliest_arrival(const PresentationTimeline& timeline, const Stream& stream, const SentRequest& sent) {
  const Tick state_tick = sent.request.tick - sent.request.state_lag;
  const TimePoint seal_time = timeline.get_arrival_deadline(state_tick) - timeline.get_delay();
  return std::max(sent.send_time + stream.get_response_time(),
                  seal_time + get_state_transit_time(stream.get_status(), stream.get_round_trip()));
}

std::optional<Gap> GapMeter::measure_gap(TimePoint now, const ClientContext& context, const Stream& source,
                                         const RequestLog& requests) {
  if (std::exchange(stream_epoch_, source.get_stream_epoch()) != source.get_stream_epoch() ||
      context.requested_tick - measured_tick_ > ticks_per_second) {
    skip_through(context.requested_tick);
  }
  while (measured_tick_ < context.requested_tick) {
    const SentRequest* sent = requests.find_request(measured_tick_ + 1);
    const std::optional<FrameArrival> arrival = find_arrival(now, context, source, measured_tick_ + 1);
    if (sent != nullptr && !arrival) {
      break;
    }
    ++measured_tick_;
    if (sent == nullptr) {
      continue;
    }
    if (const Duration delay = measure_delay(context, source, *sent, *arrival);
        delay > base_slack + sent->postponement) {
      gap_ = delay > gap_.length ? Gap{delay, arrival->edge_delay > delay / 2,
                                       is_single_resend(context, source, *sent, *arrival, delay)}
                                 : gap_;
    } else if (gap_.length > Duration{}) {
      return std::exchange(gap_, {});
    }
  }
  return std::nullopt;
}

std::optional<FrameArrival> GapMeter::find_arrival(TimePoint now, const ClientContext& context, const Stream& source,
                                                   Tick tick) {
  std::optional<FrameArrival> arrival = source.find_arrival(tick);
  if (arrival || now <= context.timeline.get_arrival_deadline(tick) || source.get_newest_tick() < tick) {
    return arrival;
  }
  // A resend would have arrived within a round trip of the next frame that did.
  FrameArrival next{.time = now};
  for (Tick next_tick = tick + 1; next_tick <= std::min(source.get_newest_tick(), context.requested_tick);
       ++next_tick) {
    arrival = source.find_arrival(next_tick);
    next = arrival && arrival->time <= next.time ? *arrival : next;
  }
  return FrameArrival{tick, tick, next.time + source.get_response_time(), next.edge_delay, true};
}

Duration GapMeter::measure_delay(const ClientContext& context, const Stream& source, const SentRequest& sent,
                                 const FrameArrival& arrival) {
  const FrameRequest& request = sent.request;
  // The estimate follows a delay that builds up gradually, but too late for the frames that were requested before.
  const Duration round_trip_rise = std::max(source.get_response_time() - sent.round_trip, Duration{});
  // The edge may have waited for a later state, which has an input.
  SentRequest rendered = sent;
  rendered.request.state_lag = std::min<TickCount>(request.state_lag, request.tick - arrival.state_tick);
  const Duration delay = arrival.time - get_earliest_arrival(context.timeline, source, rendered) + round_trip_rise;
  // The edge has spent the slack on waiting for its feed, and then predicted the state.
  const bool has_waited = arrival.state_tick + request.state_lag < request.tick &&
                          arrival.time <= context.timeline.get_arrival_deadline(request.tick);
  // Lead is no remedy for any loss while resends are disabled.
  if (has_waited || (arrival.is_resent && !context.settings.tuning.is_retransmission_enabled)) {
    return {};
  }
  // More parity would have repaired a chance loss. A short blackout takes the parity too, and recurs.
  if (is_single_resend(context, source, sent, arrival, delay)) {
    // A frame that a late edge has omitted is resent too, but leaves no hole in the packet numbers.
    const LinkEstimate& link = context.link.get_estimate();
    const bool has_other_cause =
        source.get_status().is_edge_late || link.has_recent_queue || link.loss_share > blackout_loss_share_max;
    if (has_other_cause || link.time_since_loss > recurrence_interval_max) {
      return {};
    }
    // The slack of a clean link may be less than base_slack.
    const Duration gap_min = base_slack + sent.postponement + 1ms;
    const bool is_late = delay >= gap_min || arrival.time > context.timeline.get_arrival_deadline(request.tick);
    if (!is_late && delay < learned_gap_min + sent.postponement) {
      return {};
    }
    const Duration interval = arrival.time - std::exchange(late_resend_time_, arrival.time);
    // Most short blackouts leave the resend just in time. So do some chance losses, so such resends must be frequent.
    const Duration interval_max = is_late ? recurrence_interval_max : clean_interval;
    is_resend_recurring_ = interval < episode_duration ? is_resend_recurring_ : interval < interval_max;
    return is_resend_recurring_ ? std::max(delay, gap_min) : Duration{};
  }
  return delay;
}

}  // namespace twinrender
