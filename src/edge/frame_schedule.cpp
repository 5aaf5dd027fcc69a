#include "edge/frame_schedule.h"

namespace twinrender {
namespace {

/// An instance stops sending this many ticks after its last update, so that a client notices a broken uplink.
constexpr TickCount unrequested_tick_count_max = 12;
/// With spare capacity, it bridges as long a stall of the uplink as prediction does of the feed. On a busy host, those
/// frames would take the time of requested ones, and prolong an overload that has delayed the updates.
constexpr TickCount optional_tick_count_max = prediction_tick_count_max;
/// A head rarely keeps its speed for longer.
constexpr TickCount extrapolated_tick_count_max = 6;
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

/// Continues the rotation of three consecutive ticks' poses for tick_count ticks. Each angle takes the smaller of its
/// two steps, and none if they are opposite, so that neither noise nor a snap turn is continued.
ViewPose extrapolate_pose(const ViewPose& first, const ViewPose& second, ViewPose last, TickCount tick_count) {
  const auto step_count = static_cast<int>(std::min(tick_count, extrapolated_tick_count_max));
  const auto extrapolate_angle = [&]<typename Angle>(Angle ViewPose::* angle) {
    const int first_step = static_cast<std::int16_t>(second.*angle - first.*angle);
    const int second_step = static_cast<std::int16_t>(last.*angle - second.*angle);
    const int step = std::clamp(0, std::min(first_step, second_step), std::max(first_step, second_step));
    last.*angle = static_cast<Angle>(last.*angle + step_count * step);
  };
  extrapolate_angle(&ViewPose::yaw);
  extrapolate_angle(&ViewPose::pitch);
  extrapolate_angle(&ViewPose::roll);
  return last;
}

}  // namespace

bool PendingFrame::is_due(TimePoint now, Tick state_tick, Duration poll_interval) const {
  if (now + poll_interval / 2 >= deadline) {
    return true;
  }
  const bool has_timed_out = now + poll_interval / 2 + input_wait_ms * 1ms >= deadline;
  if (!has_pose && !has_timed_out) {
    return false;
  }
  const TickCount missing_count = tick - std::min(tick, state_tick + state_lag);
  const bool is_state_stalled =
      missing_count >= stalled_state_tick_count + static_cast<TickCount>(count_ticks(deadline - now));
  // Beyond the bound on prediction there is no frame to send early, so only waiting can help.
  return missing_count == 0 || (((has_timed_out && !is_awaiting_input) || is_state_stalled) &&
                                tick - state_tick <= prediction_tick_count_max);
}

void FrameSchedule::add_update(TimePoint now, const StreamUpdate& update, Duration poll_interval,
                               std::optional<TimePoint> seal_time) {
  const Tick tick = update.request.tick;
  const bool is_newer_timeline = !timeline_id_ || static_cast<std::int8_t>(update.timeline_id - *timeline_id_) > 0;
  if (is_newer_timeline) {
    timeline_id_ = update.timeline_id;
    origin_deadline_.reset();
    budget_extension_ = {};
    origin_tick_ = tick;
    // A correction by one refresh keeps the pending tick. A cold restart of the logic tier moves ticks far back.
    if (tick < next_tick_) {
      requests_ = {};
      required_state_ = {};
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
  const Duration tick_offset = get_tick_duration(static_cast<std::int64_t>(tick - origin_tick_));
  TimePoint deadline = now + budget;
  origin_seal_deadline_ = distant_past;
  if (seal_time) {
    // A clock that comes over a slow feed is late, so it postpones no frame beyond the arrival of its update.
    const TimePoint seal_deadline = *seal_time + update.seal_budget_ms * 1ms;
    deadline = std::clamp(deadline, std::min(*seal_time - request_prediction_time_max, now), seal_deadline);
    origin_seal_deadline_ = seal_deadline - tick_offset;
  }
  const TimePoint previous_deadline = origin_deadline_.has_value() ? get_deadline(tick) : distant_past;
  if (tick >= newest_request_tick_) {
    const Duration budget_end =
        std::clamp(update.send_time, Duration::min() / 4, Duration::max() / 4) + budget - tick_offset;
    budget_extension_ +=
        std::clamp(budget_end - std::exchange(origin_budget_end_, budget_end), Duration{}, render_budget_max);
    input_wait_ms_ = update.input_wait_ms;
    is_pose_predicted_ = update.is_pose_predicted;
  }
  origin_deadline_.add_sample(now, deadline - tick_offset - budget_extension_);
  if (get_deadline(tick) + poll_interval < previous_deadline) {
    advance_time_ = now;
  }
  // The tick may have been omitted at the previous frame rate just before its request arrived.
  if (tick > newest_request_tick_ && std::exchange(frame_rate_, update.frame_rate) != update.frame_rate) {
    next_tick_ = std::min(next_tick_, std::max(tick, rendered_tick_ + 1));
  }
  store_request(update.request);
  required_inputs_[tick % required_inputs_.size()] = {tick, update.required_input_sequence};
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
  return origin_deadline_.get_value() + budget_extension_ +
         get_tick_duration(static_cast<std::int64_t>(tick - origin_tick_));
}

PendingFrame FrameSchedule::get_pending_frame() const {
  if (!timeline_id_ || next_tick_ - std::min(next_tick_, std::max(newest_request_tick_, confirmed_tick_)) >
                           (has_spare_capacity_ ? optional_tick_count_max : unrequested_tick_count_max)) {
    return {};
  }
  return {.deadline = get_deadline(next_tick_),
          .tick = next_tick_,
          .state_lag = static_cast<std::uint8_t>(next_tick_ - get_state_tick_max()),
          .input_wait_ms = input_wait_ms_,
          .has_pose = newest_request_tick_ >= next_tick_,
          .is_awaiting_input = required_state_.tick == next_tick_ && required_state_.is_awaiting_input};
}

InputSequence FrameSchedule::get_required_input_sequence() const {
  const RequiredInput& input = required_inputs_[next_tick_ % required_inputs_.size()];
  return input.tick == next_tick_ ? input.sequence : received_sequence_;
}

bool FrameSchedule::is_far_from_refresh(TimePoint now) const {
  const TimePoint seal_deadline =
      origin_seal_deadline_ + get_tick_duration(static_cast<std::int64_t>(next_tick_ - origin_tick_));
  // StreamUpdate::seal_budget_ms leaves half of the margin.
  return seal_deadline + get_lateness_max() / 2 > now + default_edge_poll_interval &&
         get_deadline(next_tick_) > now - request_prediction_time_max;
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

PoseSample FrameSchedule::get_pose() const {
  const FrameRequest& last = get_request();
  const FrameRequest& second = requests_[(last.tick - 1) % requests_.size()];
  const FrameRequest& first = requests_[(last.tick - 2) % requests_.size()];
  PoseSample sample = last.pose;
  if (is_pose_predicted_ && last.tick < next_tick_ && second.tick + 1 == last.tick && first.tick + 2 == last.tick) {
    sample.pose = extrapolate_pose(first.pose.pose, second.pose.pose, last.pose.pose, next_tick_ - last.tick);
  }
  return sample;
}

Tick FrameSchedule::get_state_tick_max() const {
  return std::max({subtract_saturated(next_tick_, get_request().state_lag), rendered_state_tick_,
                   required_state_.tick == next_tick_ ? required_state_.state_tick : Tick{}});
}

void FrameSchedule::record_frame(Tick state_tick) {
  rendered_tick_ = next_tick_;
  rendered_state_tick_ = state_tick;
}

}  // namespace twinrender
