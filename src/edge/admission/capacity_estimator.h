#pragma once

#include <cmath>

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
  /// The instances at the full frame rate that the resources carry with a part of the slack that utilization_max
  /// leaves.
  double overload_instance_count_max = std::numeric_limits<double>::infinity();
  /// What limits instance_count_max: "max_sessions", "workers", "gateway", "cpu", "device", "memory" or "egress".
  std::string_view limit_name;
  /// No request is admitted from this count on, because no single worker has room. It sheds nobody.
  std::uint32_t placeable_instance_count_max = std::numeric_limits<std::uint32_t>::max();
  /// The same for handovers from a site without pressure, whose players can wait.
  double optional_instance_count_max = std::numeric_limits<double>::infinity();
  /// The same for joins, whose cost is not yet known.
  double join_instance_count_max = std::numeric_limits<double>::infinity();
};

/// Returns the time of one frame before any has been measured.
[[nodiscard]] double get_expected_frame_cost_s(const EdgeSettings& settings, const GameProfile& profile);
/// Returns the part of that time which a worker takes.
[[nodiscard]] double get_expected_worker_cost_s(const EdgeSettings& settings, const GameProfile& profile);

/// Estimates a site's capacity from max_sessions and the measured cost of a frame. See journal/admission.md.
class CapacityEstimator {
 public:
  CapacityEstimator(const EdgeSettings& settings, const GameProfile& profile);

  /// allowed_core_count is CpuSupply::get_allowance().
  void record_sample(const LoadSample& sample, double allowed_core_count = HostSample{}.core_count);
  /// While are_saturated, the capacity is what the received CPU time carries. That lowers no frame rate, which would
  /// hide the end of the saturation.
  void set_cores_saturated(bool are_saturated) { are_cores_saturated_ = are_saturated; }
  /// See RendererPool::get_renderer_count_max().
  void set_renderer_count_max(double count) { renderer_count_max_ = count; }
  /// The instances of browsers and the others, for the following samples.
  void set_instance_counts(std::size_t relayed_count, std::size_t native_count) {
    relayed_count_ = relayed_count;
    native_count_ = native_count;
  }
  /// Returns the counts up to which browsers fit. Without is_relayed, it ignores the gateway, as native clients do.
  [[nodiscard]] CapacityEstimate get_estimate(bool is_relayed = true) const;
  /// Returns the instances that one worker carries at the mean cost of all.
  [[nodiscard]] double get_instances_per_worker() const {
    return worker_time_.get_instance_count_max() / worker_count_;
  }
  /// Returns the instances that the link carries at the mean frame size.
  [[nodiscard]] double get_link_instance_count_max() const { return egress_.get_mean_cost_instance_count_max(); }
  [[nodiscard]] const ResourceEstimator& get_cpu_time() const { return cpu_time_; }
  /// Returns how many instances the resources that all workers share can serve at utilization_max.
  [[nodiscard]] double count_shared_resource_instances() const {
    return std::min({gateway_time_.get_instance_count_max() + static_cast<double>(native_count_),
                     cpu_time_.get_instance_count_max(), device_time_.get_instance_count_max(),
                     egress_.get_instance_count_max()});
  }
  /// See EdgeNode::get_handshake_load().
  [[nodiscard]] double get_handshake_load() const;

 private:
  [[nodiscard]] std::uint32_t limit_instance_count(double instance_count) const;

  std::uint32_t max_sessions_;
  double worker_count_;
  bool is_enabled_;
  /// Wall-clock time, so it includes the time that other processes or tenants take from a busy worker.
  ResourceEstimator worker_time_;
  /// It counts only the instances of browsers.
  ResourceEstimator gateway_time_;
  std::size_t relayed_count_ = 0;
  std::size_t native_count_ = 0;
  /// Of the process and the sessions' renderers outside it, without the pool's loads.
  ResourceEstimator cpu_time_;
  bool are_cores_saturated_ = false;
  ResourceEstimator device_time_;
  double renderer_count_max_ = std::numeric_limits<double>::infinity();
  double stated_core_count_ = HostSample{}.core_count;
  ResourceEstimator egress_;
};

}  // namespace twinrender
