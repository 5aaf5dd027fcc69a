#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Pauses one worker's second renderings while its host or its network keeps delaying frames. The worker cannot measure
/// the load of either, and the extra frames would add to it. See journal/second-rendering.md.
///
/// The delays fill a leaky bucket. Its largest entry does not count, since one stall is no evidence of a saturation.
class SecondRenderingBackoff {
 public:
  /// Records how long a late frame has waited for the worker.
  void record_worker_delay(Duration delay) { worker_delay_ = std::max(worker_delay_, delay); }
  /// Records one instance's longest StreamUpdate::downlink_delay_ms since the previous update_state().
  void record_downlink_delay(Duration delay) {
    if (delay > Duration{}) {
      downlink_delays_.push_back(delay);
    }
  }

  /// elapsed_time is the time since the previous call, and is usually a few ticks.
  void update_state(Duration elapsed_time, std::size_t instance_count) {
    const Duration delay = std::max(std::exchange(worker_delay_, {}), take_shared_delay(instance_count));
    delay_sum_ = std::max(delay_sum_ - elapsed_time / time_per_delay, Duration{});
    series_duration_ = delay_sum_ > Duration{} ? series_duration_ + elapsed_time : Duration{};
    largest_delay_ = std::max(std::min(largest_delay_, delay_sum_), delay);
    // A short burst of delays says little about the time after it.
    const Duration pause_length = std::min(2 * series_duration_, pause_length_max);
    delay_sum_ = std::min(delay_sum_ + delay, largest_delay_ + tolerated_delay + pause_length / time_per_delay);
  }
  [[nodiscard]] bool is_paused() const { return delay_sum_ - largest_delay_ > tolerated_delay; }

 private:
  /// Delays of under 1% of the time leave the p99 of the pose age intact, which a pause would not.
  static constexpr int time_per_delay = 100;
  static constexpr Duration tolerated_delay = 2 * tick_period;
  static constexpr Duration pause_length_max = 16s;
  static constexpr std::size_t quorum_size_min = 3;

  /// Returns the delay that half of the instances have reported. The gaps of separate radios rarely coincide.
  [[nodiscard]] Duration take_shared_delay(std::size_t instance_count) {
    const std::size_t quorum_size = std::max(quorum_size_min, instance_count / 2);
    Duration delay{};
    if (downlink_delays_.size() >= quorum_size) {
      const auto position = downlink_delays_.end() - static_cast<std::ptrdiff_t>(quorum_size);
      std::ranges::nth_element(downlink_delays_, position);
      delay = *position;
    }
    downlink_delays_.clear();
    return delay;
  }

  Duration worker_delay_{};
  std::vector<Duration> downlink_delays_;
  Duration delay_sum_{};
  Duration largest_delay_{};    ///< At most delay_sum_.
  Duration series_duration_{};  ///< Since delay_sum_ was last 0.
};

}  // namespace twinrender
