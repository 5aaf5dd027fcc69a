#pragma once

#include "edge/admission/delivery_failure.h"
#include "protocol/stall_sum.h"

namespace twinrender {

/// What an edge tells clients about its recent stalls and deadline margin, so that they prefer other servers. See
/// journal/slow-servers.md.
class ServerRating {
 public:
  /// From this score on, the server is slow. A single pause of any length stays below it.
  static constexpr double slow_score = 3.5;

  /// is_throttled is true if a CPU limit has shown during sample.
  void record_sample(TimePoint now, const LoadSample& sample, bool is_throttled);

  /// Returns nothing while the server is healthy.
  [[nodiscard]] std::optional<SlowCause> get_slow_cause() const { return slow_cause_; }
  /// Returns about the number of recent samples with a delivery failure.
  [[nodiscard]] double get_score() const { return score_; }
  [[nodiscard]] std::uint64_t get_slow_period_count() const { return slow_period_count_; }
  /// See SiteStatus::lateness_ms.
  [[nodiscard]] std::uint16_t get_lateness_ms() const;
  /// See SiteStatus::delay_sum_ms.
  [[nodiscard]] std::uint32_t get_delay_sum_ms() const { return delay_sum_.get_sum(sample_time_) / 1ms; }
  /// See StreamStatus::stall_sum_ms.
  [[nodiscard]] std::uint32_t get_stall_sum_ms() const { return stall_sum_.get_sum(sample_time_) / 1ms; }

 private:
  double score_ = 0;
  StallSum stall_sum_;
  StallSum delay_sum_;
  TimePoint sample_time_;
  std::optional<SlowCause> slow_cause_;
  std::uint64_t slow_period_count_ = 0;
  /// When the server was last found slow, and how long it stays so.
  TimePoint evidence_time_ = distant_past;
  Duration hold_time_{};
  double load_ = 0;       ///< A decaying count of the ticks that instances have run.
  double slow_load_ = 0;  ///< The highest load_ with which the server has been found slow in this period.
  bool should_divert_arrivals_ = false;
};

}  // namespace twinrender
