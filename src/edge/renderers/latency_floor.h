#pragma once

#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// The latency up to which assign_frame_credits() takes no frame of a pooled renderer for a queue.
///
/// A queue at a shared bottleneck and a longer pipeline in each renderer look alike. While the window holds sessions
/// back, a probe therefore raises the floor slowly to the present latency. That of a queue follows it, and a pipeline's
/// stays.
class LatencyFloor {
 public:
  /// latency is the median of the serving renderers. backlog_time is when the window last held a session back.
  void record_sample(TimePoint now, Duration latency, TimePoint backlog_time);

  [[nodiscard]] Duration get_value() const { return probe_ ? probe_->floor : floor_; }

 private:
  /// A probe of a real queue delays the frames of all sessions, so each one that fails doubles the interval.
  static constexpr Duration probe_interval_min = 1s;

  struct Probe {
    TimePoint start_time;
    TimePoint ramp_time;  ///< When floor was last below latency.
    Duration latency{};   ///< At start_time.
    Duration floor{};
  };

  Duration floor_ = tick_period;
  std::optional<Probe> probe_;
  Duration probe_interval_ = probe_interval_min;
  TimePoint wait_start_time_;  ///< The start of the backlog, or the end of the latest probe.
};

}  // namespace twinrender
