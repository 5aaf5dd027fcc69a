#pragma once

#include <optional>

#include "edge/work_totals.h"

namespace twinrender {

/// Measures a CPU quota that the process cannot read. A quota stalls the process at equal intervals, and contention
/// for a core does not. See journal/slow-servers.md.
///
/// A short busy loop in the workers' idle time, the probe, tests whether the quota has risen. If it has not, the stalls
/// stay within the clients' slack. A test with more sessions would cost those sessions refreshes.
///
/// CPU contention hides so small an excess. A retest demands twice the quota and ignores stalls, so it is conclusive
/// under contention, but costs refreshes if the quota is real. See journal/bugs/edge/cpu-quota-expiry.md.
class QuotaDetector {
 public:
  explicit QuotaDetector(std::size_t worker_count = 1) : worker_count_(static_cast<double>(worker_count)) {}

  /// session_load is the process's CPU load without the probe. has_heavy_loss is that of HealthMonitor.
  void record_sample(const LoadSample& sample, double session_load, bool has_heavy_loss);
  /// Shortens the pause before the next probe to its minimum.
  void reset_backoff() { failed_step_count_ = 0; }
  /// Starts a retest, unless recent stalls have confirmed the quota or the previous request's backoff has not ended.
  /// Without is_recovery, only the first request for a quota starts one.
  void request_retest(bool is_recovery);

  /// Returns the quota in cores, or infinity.
  [[nodiscard]] double get_quota() const { return quota_; }
  /// True while the stalls continue after the quota was measured. Pacing then only delays frames.
  [[nodiscard]] bool is_pacing_ineffective() const;
  /// Returns the cores that the probe should take now.
  [[nodiscard]] double get_probe_load() const;

 private:
  struct Usage {
    void add_sample(const LoadSample& sample) {
      time += sample.interval;
      cpu_time += sample.host.cpu_time;
      probe_time += sample.host.probe_time;
      throttled_time += sample.stall_time >= throttling_stall_time_min ? sample.stall_time : Duration{};
      long_stall_count += sample.stall_time >= throttling_stall_time_min ? 1 : 0;
    }
    [[nodiscard]] double get_load() const { return to_seconds(cpu_time) / to_seconds(time); }
    [[nodiscard]] double get_session_load() const { return to_seconds(cpu_time - probe_time) / to_seconds(time); }

    Duration time{};
    Duration cpu_time{};
    Duration probe_time{};
    Duration throttled_time{};
    int long_stall_count = 0;
  };
  struct RetestBackoff {
    /// Returns false if the previous backoff has not ended at time.
    bool try_restart(Duration time);
    /// Affects only the current backoff.
    void shorten_to_minimum();

    Duration duration{};
    Duration start_time{};
    Duration end_time{};
  };

  void record_stalls(const LoadSample& sample, bool has_heavy_loss);
  void advance_probe(const LoadSample& sample, double session_load);
  /// Returns false if a pause must follow the step.
  bool evaluate_step(double received_load, bool has_stalled);
  void start_retest(const LoadSample& sample, double session_load);
  void advance_retest();
  void start_pause();
  void discard_quota();
  [[nodiscard]] double get_supply(const LoadSample& sample) const;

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
  /// The first step after a pause raises the load gradually, so that a real quota ends it with the shortest stall.
  bool is_ramping_ = true;
  /// The steps since the last pause that received too little CPU time without a stall.
  int inconclusive_step_count_ = 0;
  int contended_pause_count_ = 0;  ///< Consecutive pauses with a stall as long as that of a failed step.
  int confirming_step_count_ = 0;  ///< Consecutive steps that stalled after a pause without a stall.
  /// The load of the frames that the latest sample's stall has delayed. The probe yields to them.
  double backlog_load_ = 0;

  Duration elapsed_time_{};
  RetestBackoff requested_retest_backoff_;
  RetestBackoff contention_retest_backoff_;
  bool has_join_requested_retest_ = false;
  bool is_retest_due_ = false;
  bool is_retest_repeated_ = false;
  std::optional<double> retest_load_min_;  ///< The load that disproves the quota. Present during a retest.
};

}  // namespace twinrender
