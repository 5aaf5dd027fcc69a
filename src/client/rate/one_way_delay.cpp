#include "client/rate/one_way_delay.h"

#include <algorithm>

namespace twinrender {
namespace {

constexpr Duration window = 60ms;

}  // namespace

OneWayDelay::OneWayDelay(TimePoint send_time, Duration path_delay)
    : path_delay_(path_delay), window_start_time_(send_time) {
  window_delays_.fill(path_delay);
  base_delay_.add_sample(send_time, path_delay);
}

bool OneWayDelay::add_sample(TimePoint send_time, Duration delay) {
  bool is_rising = false;
  if (send_time - window_start_time_ >= window) {
    const auto [least_delay, greatest_delay] = std::ranges::minmax(window_delays_);
    path_delay_ = greatest_delay - least_delay < queue_time_min ? least_delay : path_delay_;
    const Duration rise_min = queue_time_min / (std::ssize(window_delays_) - 1);
    const auto is_level = [&](Duration later, Duration earlier) { return later - earlier < rise_min; };
    is_rising = window_delays_[0] - path_delay_ > tick_period &&
                std::ranges::adjacent_find(window_delays_, is_level) == window_delays_.end();
    std::shift_right(window_delays_.begin(), window_delays_.end(), 1);
    window_delays_[0] = delay;
    window_start_time_ = send_time;
  }
  window_delays_[0] = std::min(window_delays_[0], delay);
  path_delay_ = std::min(path_delay_, delay);
  base_delay_.add_sample(send_time, delay);
  return is_rising;
}

Duration OneWayDelay::get_standing_delay() const {
  return std::ranges::min(window_delays_) - base_delay_.get_value();
}

}  // namespace twinrender
