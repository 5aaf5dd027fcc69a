#pragma once

#include <optional>

#include "protocol/tick_clock.h"

namespace twinrender {

struct SealSample;

/// An entry may have this many inputs before any have been measured.
inline constexpr std::size_t unmeasured_input_count_max = 256;

/// Returns how many inputs take time, and at least 1.
[[nodiscard]] std::size_t count_inputs(Duration time, std::optional<Duration> input_time);

/// Bounds the time for which an entry's commands run the rules, so that ticks continue however expensive those are.
/// It is at most 80% of what timers and other work leave of a tick, or 95% while inputs run on other threads. It falls
/// while the leader's other work or slower members need more.
class ApplyTimeLimit {
 public:
  void add_sample(const SealSample& sample);
  [[nodiscard]] Duration get_time_limit() const;
  [[nodiscard]] std::size_t get_input_count_max() const { return count_inputs(get_time_limit(), input_time_); }

 private:
  static constexpr double tick_ratio_max = 0.8;

  double tick_ratio_ = tick_ratio_max;
  double other_tick_ratio_ = 0;  ///< A moving average of SealSample::other_apply_time.
  std::optional<Duration> input_time_;
  /// Follows the least delay of the members, which their distance causes.
  Duration base_delay_{};
  TickCount late_tick_count_ = 0;  ///< Consecutive ones.
};

}  // namespace twinrender
