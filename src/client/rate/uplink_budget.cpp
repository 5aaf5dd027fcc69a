#include "client/rate/uplink_budget.h"

#include <algorithm>
#include <cmath>

namespace twinrender {
namespace {

/// An edge keeps rendering through the loss of one update at this interval.
constexpr int update_interval_max = 6;

}  // namespace

void UplinkBudget::record_feedback(TimePoint now, Duration delay, std::size_t delivered_size) {
  if (!delay_) {
    delay_.emplace(now, delay);
    sample_start_time_ = now;
    return;
  }
  const bool is_rising = delay_->add_sample(now, delay);
  const Duration excess_delay = delay - delay_->get_path_delay();
  // A delay on a link with a known limit needs no further evidence of its cause.
  const bool has_queue = excess_delay > tick_period && (is_rising || controller_.is_limited());
  queue_time_ = has_queue ? excess_delay : Duration{};
  sample_.delivered_size += static_cast<double>(delivered_size);
  sample_.interval = now - sample_start_time_;
  // A first sign of a queue ends the sample early.
  if (sample_.interval >= get_tick_duration(update_interval_max) ||
      (has_queue && !controller_.is_holding() && sample_.interval > Duration{})) {
    sample_.has_standing_queue = has_queue;
    controller_.record_sample(sample_, CongestionController::hold_time_min);
    delivered_bytes_per_s_ = sample_.delivered_size / to_seconds(sample_.interval);
    sample_ = {};
    sample_start_time_ = now;
  }
}

void UplinkBudget::plan_updates(TimePoint now, std::size_t fixed_size, std::size_t pending_input_size) {
  if (fixed_size > 0) {
    fixed_size_ = std::lerp(fixed_size_, static_cast<double>(fixed_size), 1.0 / update_interval_max);
  }
  const bool has_feedback = now - sample_start_time_ < queue_drain_time;
  // Without feedback, a probe would have no result, and the search for another edge needs half of the link.
  const double bytes_per_s =
      !has_feedback && has_recent_limit() ? controller_.get_measured_bytes_per_s() / 2 : controller_.get_bytes_per_s();
  const double size_per_tick = get_usable_capacity(bytes_per_s, queue_time_) / ticks_per_second;
  // Inputs take up to half of a limited link.
  const double required_size = fixed_size_ + std::min(fixed_size_, static_cast<double>(pending_input_size));
  update_interval_ =
      static_cast<int>(std::clamp<double>(std::ceil(required_size / size_per_tick), 1, update_interval_max));
  // Repeats at most double what the link has just delivered, so they stop without feedback and cannot fill a deep queue
  // before it is measured.
  const double proven_bytes_per_s = controller_.is_holding() ? bytes_per_s : delivered_bytes_per_s_;
  const double proven_size_per_tick = has_feedback ? proven_bytes_per_s / ticks_per_second : 0;
  input_size_max_ = static_cast<std::size_t>(
      std::max(std::min(size_per_tick, 2 * proven_size_per_tick) * update_interval_ - fixed_size_, 0.0));
}

}  // namespace twinrender
