#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "edge/edge_view.h"

namespace twinrender {

/// Limits one worker's second renderings to its own idle time, and to its share of what the whole edge can spare. Both
/// are token buckets.
class SecondRenderingBudget {
 public:
  /// busy_time is the worker's total, with the second renderings. spare_frames_per_tick is the worker's share.
  void refill_tokens(TimePoint now, Duration busy_time, double spare_frames_per_tick) {
    const Duration elapsed_time = now - std::exchange(time_, now).value_or(now);
    idle_time_ += elapsed_time * optional_work_percent_max / 100 - (busy_time - std::exchange(busy_time_, busy_time));
    idle_time_ = std::clamp<Duration>(idle_time_, -tick_period, tick_period);
    // Requests arrive unevenly, so the bucket holds those of two ticks.
    frame_count_ = std::min(frame_count_ + spare_frames_per_tick * to_seconds(elapsed_time) * ticks_per_second,
                            1 + 2 * spare_frames_per_tick);
  }
  void record_frame() { --frame_count_; }
  [[nodiscard]] bool has_tokens() const { return idle_time_ > Duration{} && frame_count_ >= 1; }

 private:
  std::optional<TimePoint> time_;
  Duration busy_time_{};
  Duration idle_time_{};
  double frame_count_ = 0;
};

}  // namespace twinrender
