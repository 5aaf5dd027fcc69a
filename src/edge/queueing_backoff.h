#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// Makes one worker's optional work yield to the queueing of its required work, on the host or on a path that most
/// sessions share. See journal/spare-capacity.md.
///
/// The delays fill a leaky bucket, whose level scales the optional work down. It thus settles where required work
/// queues for 1% of the time. The largest entry does not count, since one stall is no evidence of a saturation.
class QueueingBackoff {
 public:
  /// Records how long a late frame has waited for the worker.
  void record_worker_delay(Duration delay) { worker_delay_ = std::max(worker_delay_, delay); }
  /// Records by how much the path has delayed a datagram of one instance. report_time belongs to that instance, and
  /// limits it to one report per update.
  void record_path_delay(Duration delay, TimePoint& report_time) {
    if (delay > Duration{} && std::exchange(report_time, update_time_) != update_time_) {
      path_delays_.push_back(delay);
    }
  }

  /// Call it at each poll. It updates once per tick.
  void update_state(TimePoint now, std::size_t instance_count) {
    if (now - update_time_ < tick_period) {
      return;
    }
    const Duration elapsed_time = now - std::exchange(update_time_, now);
    const Duration delay = std::max(std::exchange(worker_delay_, {}), take_shared_delay(instance_count));
    delay_sum_ = std::max(delay_sum_ - elapsed_time / time_per_delay, Duration{});
    series_duration_ = delay_sum_ > Duration{} ? series_duration_ + elapsed_time : Duration{};
    largest_delay_ = std::max(std::min(largest_delay_, delay_sum_), delay);
    // A short burst of delays says little about the time after it.
    const Duration pause_length = std::min(2 * series_duration_, pause_length_max);
    delay_sum_ = std::min(delay_sum_ + delay, largest_delay_ + std::max(tolerated_delay + pause_length / time_per_delay,
                                                                        2 * tolerated_delay));
  }
  /// Returns the part of the optional work that may run, from 0 to 1. It returns gradually, to probe a shared path.
  [[nodiscard]] double get_allowed_ratio() const {
    return std::clamp(2 - to_seconds(delay_sum_ - largest_delay_) / to_seconds(tolerated_delay), 0.0, 1.0);
  }

 private:
  /// Delays of under 1% of the time leave the p99 of the pose age intact, which a pause would not.
  static constexpr int time_per_delay = 100;
  /// Twice this stops all optional work.
  static constexpr Duration tolerated_delay = tick_period / 2;
  static constexpr Duration pause_length_max = 16s;
  static constexpr std::size_t quorum_size_min = 3;

  /// Returns the delay that half of the instances have reported. The gaps of separate radios rarely coincide.
  [[nodiscard]] Duration take_shared_delay(std::size_t instance_count) {
    const std::size_t quorum_size = std::max(quorum_size_min, instance_count / 2);
    Duration delay{};
    if (path_delays_.size() >= quorum_size) {
      const auto position = path_delays_.end() - static_cast<std::ptrdiff_t>(quorum_size);
      std::ranges::nth_element(path_delays_, position);
      delay = *position;
    }
    path_delays_.clear();
    return delay;
  }

  TimePoint update_time_ = distant_past;
  Duration worker_delay_{};
  std::vector<Duration> path_delays_;
  Duration delay_sum_{};
  Duration largest_delay_{};    ///< At most delay_sum_.
  Duration series_duration_{};  ///< Since delay_sum_ was last 0.
};

}  // namespace twinrender
