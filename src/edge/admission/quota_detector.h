#pragma once

#include <optional>

#include "edge/work_totals.h"

namespace twinrender {

/// Measures a CPU quota that the process cannot read. A quota stalls the process at equal intervals, and contention
/// for a core does not. See journal/slow-servers.md.
///
/// A short busy loop in the workers' idle time, the probe, tests whether the quota has risen. If it has not, the stalls
/// stay within the clients' slack. A test with more sessions would cost those sessions refreshes.
class QuotaDetector {
 public:
  explicit QuotaDetector(std::size_t worker_count = 1) : worker_count_(static_cast<double>(worker_count)) {}

  /// session_load is the process's CPU load without the probe. has_heavy_loss is that of HealthMonitor.
  void record_sample(const LoadSample& sample, double session_load, bool has_heavy_loss);
  /// Shortens the pause before the next probe to its minimum.
  void reset_backoff() { failed_step_count_ = 0; }

  /// Returns the quota in cores, or infinity.
  [[nodiscard]] double get_quota() const { return quota_; }
  /// True while the stalls continue after the quota was measured. Pacing then only delays frames.
  [[nodiscard]] bool is_pacing_ineffective() const;
  /// Returns the cores that the probe should take now.
  [[nodiscard]] double get_probe_load() const { return probe_load_.value_or(0); }

 private:
  struct Usage {
    void add_sample(const LoadSample& sample) {
      time += sample.interval;
      cpu_time += sample.host.cpu_time;
    }
    [[nodiscard]] double get_load() const { return to_seconds(cpu_time) / to_seconds(time); }

    Duration time{};
    Duration cpu_time{};
  };

  void record_stalls(const LoadSample& sample, bool has_heavy_loss);
  void advance_probe(const LoadSample& sample, double session_load);

  double worker_count_;
  double quota_ = std::numeric_limits<double>::infinity();
  /// The current series of stalls at equal intervals, from the end of its first stall.
  Usage series_;
  int stall_count_ = 0;
  Duration stall_interval_{};
  Duration time_since_stall_{};
  /// Since the start of the probe's current step or pause.
  Usage step_;
  Duration usual_stall_time_{};
  int failed_step_count_ = 0;
  int successful_step_count_ = 0;
  std::optional<double> probe_load_;  ///< Absent in a pause.
};

}  // namespace twinrender
