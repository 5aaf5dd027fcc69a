#pragma once

#include "edge/admission/cpu_pacer.h"
#include "edge/admission/link_speed_meter.h"
#include "edge/admission/quota_detector.h"
#include "edge/admission/resource_estimator.h"
#include "edge/edge_settings.h"

namespace twinrender {

/// How many instances a site can run. Each count is the minimum over the site's resources.
struct CapacityEstimate {
  /// At the current cost of a session.
  std::uint32_t instance_count_max = 0;
  /// At the recent peak of that cost, or max_sessions if the load has been low.
  std::uint32_t peak_cost_instance_count_max = 0;
  /// True if a measured resource limits instance_count_max, and false if max_sessions does.
  bool is_measured = false;
  /// True if a resource's utilization has exceeded utilization_max in every recent interval.
  bool is_saturated = false;
  /// The instance count up to which one worker's load is low.
  double low_load_instance_count = 0;
  /// The instances at the full frame rate that the resources carry with half the slack that utilization_max leaves.
  double overload_instance_count_max = std::numeric_limits<double>::infinity();
  /// What limits instance_count_max: "max_sessions", "workers", "cpu" or "egress".
  std::string_view limit_name;
};

/// Estimates a site's capacity from max_sessions and the measured cost of a frame. See journal/admission.md.
class CapacityEstimator {
 public:
  CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile);

  /// has_heavy_loss is that of HealthMonitor.
  void record_sample(const LoadSample& sample, bool has_heavy_loss);
  [[nodiscard]] CapacityEstimate get_estimate() const;
  /// Returns the instances that the link carries at the least recent frame size, which excludes a burst of keyframes.
  [[nodiscard]] double get_link_instance_count_max() const { return egress_.get_least_cost_instance_count_max(); }
  /// See EdgeNode::get_handshake_load().
  [[nodiscard]] double get_handshake_load() const;
  [[nodiscard]] double get_probe_load() const { return quota_detector_.get_probe_load(); }
  [[nodiscard]] bool is_pacing_ineffective() const { return quota_detector_.is_pacing_ineffective(); }
  void configure_pacer(CpuPacer& pacer) const;

 private:
  [[nodiscard]] std::uint32_t limit_instance_count(double instance_count) const;

  std::uint32_t max_sessions_;
  double worker_count_;
  double utilization_max_;
  bool is_enabled_;
  /// Wall-clock time, so it includes the time that other processes or tenants take from a busy worker.
  ResourceEstimator worker_time_;
  ResourceEstimator cpu_time_;
  double stated_core_count_ = HostSample{}.core_count;
  QuotaDetector quota_detector_;
  ResourceEstimator egress_;
  LinkSpeedMeter link_speed_;
};

}  // namespace twinrender
