#pragma once

#include <optional>
#include <utility>

#include "edge/work_totals.h"
#include "faults/fault_targets.h"

namespace twinrender {

/// The CPU quota and the network interface of a simulated edge. Times are virtual.
class SimulatedHost {
 public:
  static constexpr double unlimited = std::numeric_limits<double>::infinity();

  /// With is_stated, the edge can read the limit, like a cgroup's quota or an interface's speed.
  void set_cpu_quota(double core_count, bool is_stated = false) {
    core_count_ = core_count;
    sample_.core_count = is_stated ? core_count : unlimited;
  }
  /// Of the whole machine, which other processes dominate.
  void set_utilization(double utilization) { sample_.utilization = utilization; }
  void set_link_speed(double bytes_per_s, bool is_stated) {
    link_bytes_per_s_ = bytes_per_s;
    sample_.link_bytes_per_s = is_stated ? bytes_per_s : unlimited;
  }

  /// Returns how long the quota then throttles the process.
  [[nodiscard]] Duration use_cpu(Duration now, Duration cpu_time) {
    if (now >= period_end_time_) {
      period_end_time_ = (now / cpu_quota_period + 1) * cpu_quota_period;
      period_cpu_time_ = {};
    }
    if (now >= usage_start_time_ + cpu_measurement_interval) {
      core_usage_ = to_seconds(std::exchange(usage_cpu_time_, {})) / to_seconds(now - usage_start_time_);
      usage_start_time_ = now;
    }
    sample_.cpu_time += cpu_time;
    usage_cpu_time_ += cpu_time;
    period_cpu_time_ += cpu_time;
    return period_cpu_time_ >= core_count_ * cpu_quota_period ? period_end_time_ - now : Duration{};
  }

  void record_handshake_time(Duration time) { sample_.handshake_time += time; }

  /// Returns how long the datagram waits in the interface's queue, or nothing if the queue is full.
  [[nodiscard]] std::optional<Duration> enqueue_datagram(Duration now, std::size_t size) {
    const Duration delay = get_queueing_delay(now);
    if (delay > queueing_delay_max) {
      sample_.overflow_byte_count += size;
      return std::nullopt;
    }
    link_idle_time_ = now + delay + from_seconds(static_cast<double>(size) / link_bytes_per_s_);
    return delay;
  }

  /// Returns the cores that the process used in the last complete cpu_measurement_interval.
  [[nodiscard]] double get_core_usage() const { return core_usage_; }

  [[nodiscard]] HostSample get_sample(Duration now) const {
    HostSample sample = sample_;
    if (link_bytes_per_s_ != unlimited) {
      sample.queued_byte_count = static_cast<std::uint64_t>(to_seconds(get_queueing_delay(now)) * link_bytes_per_s_);
    }
    return sample;
  }

 private:
  static constexpr Duration queueing_delay_max = 50ms;

  [[nodiscard]] Duration get_queueing_delay(Duration now) const { return std::max(link_idle_time_ - now, Duration{}); }

  HostSample sample_;
  double core_count_ = unlimited;
  Duration period_end_time_{};
  Duration period_cpu_time_{};
  Duration usage_start_time_{};
  Duration usage_cpu_time_{};
  double core_usage_ = 0;
  double link_bytes_per_s_ = unlimited;
  Duration link_idle_time_{};
};

}  // namespace twinrender
