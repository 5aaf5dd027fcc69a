#pragma once

#include "edge/work_totals.h"

namespace twinrender {

/// Estimates how much optional work an edge's host has room for, beside all other processes and the hypervisor. Each
/// edge scales its own frames by the factor that would bring the host to utilization_max, so edges that share a host
/// need not know of each other. See journal/spare-capacity.md.
class HostHeadroom {
 public:
  void record_sample(const LoadSample& sample, std::size_t instance_count) {
    tick_count_ += static_cast<double>(sample.work.tick_count);
    required_tick_count_ += static_cast<double>(instance_count) * to_seconds(sample.interval) * ticks_per_second;
    if (!sample.host.utilization) {
      return;
    }
    const double frames_per_tick = std::max(tick_count_ / std::max(required_tick_count_, 1.0), 1.0);
    spare_frame_ratio_ = frames_per_tick * utilization_max / std::max(*sample.host.utilization, 0.01) - 1;
    tick_count_ = required_tick_count_ = 0;
  }
  /// See EdgeView::spare_frame_ratio. It is negative if the required work alone exceeds utilization_max.
  [[nodiscard]] double get_spare_frame_ratio() const { return spare_frame_ratio_; }

 private:
  /// A host that suddenly becomes half as fast still keeps up until the next measurement.
  static constexpr double utilization_max = 0.5;

  /// Since the last utilization.
  double tick_count_ = 0;
  double required_tick_count_ = 0;
  double spare_frame_ratio_ = std::numeric_limits<double>::infinity();
};

}  // namespace twinrender
