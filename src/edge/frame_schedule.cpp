#include "edge/frame_schedule.h"

namespace twinrender {
namespace {

/// An instance stops sending this many ticks after its last update, so that a client notices a broken uplink.
constexpr TickCount unrequested_tick_count_max = 12;
/// The downlink margin of a clean link lets a frame that leaves this late still arrive in time.
constexpr Duration lateness_max = 12ms;
/// When the path shortens or the client asks for more margin, the deadlines advance, but the refreshes do not.
constexpr Duration advanced_lateness_max = 60ms;
/// A state that would still trail by this many ticks at the deadline has stalled, so waiting only loses margin.
constexpr TickCount stalled_state_tick_count = 3;
constexpr Duration render_budget_max = 1s;
/// An update confirms the ticks of at most this time after its own, which bounds the loop of skip_late_ticks().
constexpr Duration update_age_max = 10s;
/// Bounds the distance of a tick from the first one of its timeline, so that time arithmetic cannot overflow.
constexpr TickCount timeline_tick_count_max = TickCount{1} << 32U;

}  // namespace

bool PendingFrame::is_due(TimePoint now, Tick state_tick, Duration poll_interval) const {
  if (now + poll_interval / 2 >= deadline) {
    return true;
  }
  const TickCount missing_count = tick - std::min(tick, state_tick + state_lag);
  // Beyond the bound on prediction there is no frame to send early, so only waiting can help.
  return has_pose && (missing_count == 0 || (missing_count >= stalled_state_tick_count +
                                                                  static_cast<TickCount>(count_ticks(deadline - now)) &&
                                             tick - state_tick <= prediction_tick_count_max));
}

void FrameSchedule::add_update(TimePoint now, const StreamUpdate& update, Duration poll_interval,
                               std::optional<TimePoint> seal_time) {
  const Tick tick = update.request.tick;
  const bool is_newer_timeline = !timeline_id_ || static_cast<std::int8_t>(update.timeline_id - *timeline_id_) > 0;
  if (is_newer_timeline) {
    timeline_id_ = update.timeline_id;
    origin_deadline_.reset();
    origin_tick_ = tick;
    // A correction by one refresh keeps the pending tick. A cold restart of the logic tier moves ticks far back.
    if (tick < next_tick_) {
      requests_ = {};
      required_state_tick_ = 0;
      newest_request_tick_ = 0;
    }
    if (tick < next_tick_ || next_tick_ == 0) {
      next_tick_ = std::max(tick, rendered_tick_ + 1);
    }
  }
  if (update.timeline_id != timeline_id_ || tick - origin_tick_ > timeline_tick_count_max) {
    return;
  }
  const Duration budget = std::clamp(update.render_budget, -render_budget_max, render_budget_max);
  downlink_margin_.add_sample(now, update.downlink_margin_ms * 1ms);
  TimePoint deadline = now + budget;
  origin_seal_deadline_ = distant_past;
  if (seal_time) {
    // A clock that comes over a slow feed is late, so it postpones no frame beyond the arrival of its update.
    const TimePoint seal_deadline = *seal_time + update.seal_budget_ms * 1ms;
    deadline = std::clamp(deadline, std::min(*seal_time - request_prediction_time_max, now), seal_deadline);
    origin_seal_deadline_ = seal_deadline - get_tick_duration(static_cast<std::int64_t>(tick - origin_tick_));
  }
  const TimePoint previous_deadline = origin_deadline_.has_value() ? origin_deadline_.get_value() : distant_past;
  origin_deadline_.add_sample(now, deadline - get_tick_duration(static_cast<std::int64_t>(tick - origin_tick_)));
  if (origin_deadline_.get_value() + poll_interval < previous_deadline) {
    advance_time_ = now;
  }
  // The tick may have been omitted at the previous frame rate just before its request arrived.
  if (tick > newest_request_tick_ && std::exchange(frame_rate_, update.frame_rate) != update.frame_rate) {
    next_tick_ = std::min(next_tick_, std::max(tick, rendered_tick_ + 1));
  }
  store_request(update.request);
  required_sequences_[tick % required_sequences_.size()] = update.required_input_sequence;
  state_lag_min_ = update.required_input_sequence != 0 ? update.state_lag_min : state_lag_min_;
  confirmed_tick_ =
      tick + static_cast<TickCount>(count_ticks(std::clamp(now - get_deadline(tick), Duration{}, update_age_max)));
}

void FrameSchedule::add_repeated_request(const FrameRequest& request) {
  if (timeline_id_ && request.tick - next_tick_ < requests_.size()) {
    store_request(request);
  }
}

void FrameSchedule::store_request(const FrameRequest& request) {
  if (FrameRequest& entry = requests_[request.tick % requests_.size()]; request.tick >= entry.tick) {
    entry = request;
    entry.state_lag = static_cast<std::uint8_t>(std::min<TickCount>(request.state_lag, state_lag_max));
  }
  newest_request_tick_ = std::max(newest_request_tick_, request.tick);
  next_tick_ = std::max(next_tick_, subtract_saturated(newest_request_tick_, requests_.size() - 1));
}

TimePoint FrameSchedule::get_deadline(Tick tick) const {
  return origin_deadline_.get_value() + get_tick_duration(static_cast<std::int64_t>(tick - origin_tick_));
}

PendingFrame FrameSchedule::get_pending_frame() const {
  if (!timeline_id_ ||
      next_tick_ - std::min(next_tick_, std::max(newest_request_tick_, confirmed_tick_)) > unrequested_tick_count_max) {
    return {};
  }
  return {get_deadline(next_tick_), next_tick_, static_cast<std::uint8_t>(next_tick_ - get_state_tick_max()),
          newest_request_tick_ >= next_tick_};
}

bool FrameSchedule::is_far_from_refresh(TimePoint now) const {
  const TimePoint seal_deadline =
      origin_seal_deadline_ + get_tick_duration(static_cast<std::int64_t>(next_tick_ - origin_tick_));
  return seal_deadline > now + tick_period && get_deadline(next_tick_) > now - request_prediction_time_max;
}

Duration FrameSchedule::get_lateness_max() const {
  return std::max(downlink_margin_.has_value() ? downlink_margin_.get_value() : Duration{}, lateness_max);
}

bool FrameSchedule::is_too_late(TimePoint now) const {
  return get_pending_frame().deadline < now - get_lateness_max();
}

void FrameSchedule::skip_late_ticks(TimePoint now, Duration poll_interval) {
  // The newest requested tick is rendered even if late: after a rise in path delay, every frame is late.
  const TimePoint deadline_min =
      now - std::max(get_lateness_max(), now - advance_time_ <= poll_interval ? advanced_lateness_max : Duration{});
  while (next_tick_ != newest_request_tick_ && get_pending_frame().deadline < deadline_min &&
         !is_far_from_refresh(now)) {
    ++next_tick_;
  }
}

const FrameRequest& FrameSchedule::get_request() const {
  for (Tick tick = next_tick_; tick <= newest_request_tick_; ++tick) {
    if (const FrameRequest& entry = requests_[tick % requests_.size()]; entry.tick == tick) {
      return entry;
    }
  }
  return requests_[newest_request_tick_ % requests_.size()];
}

Tick FrameSchedule::get_state_tick_max() const {
  return std::max({subtract_saturated(next_tick_, get_request().state_lag), rendered_state_tick_,
                   std::min(required_state_tick_, next_tick_)});
}

void FrameSchedule::record_frame(Tick state_tick) {
  rendered_tick_ = next_tick_;
  rendered_state_tick_ = state_tick;
}

}  // namespace twinrender
