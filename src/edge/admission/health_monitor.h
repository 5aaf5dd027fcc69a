#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "edge/work_totals.h"

namespace twinrender {

/// How a server fails to deliver in time.
enum class SlowCause : std::uint8_t {
  egress,         ///< Frames wait for the kernel's send queue, or it overflows.
  receive_drops,  ///< A worker's receive buffer overflows.
  late_frames,    ///< Workers start frames too late for their refresh.
  stalls,         ///< Worker 0 does not get the CPU, and the clients' slack still covers that.
};
inline constexpr std::array<std::string_view, 4> slow_cause_names{"egress", "receive_drops", "late_frames", "stalls"};

/// Returns why the server has lost or delayed frames during sample, or nothing if it has not.
[[nodiscard]] std::optional<SlowCause> find_delivery_failure(const LoadSample& sample);

/// Decides whether a server is slow, and how fast its sessions leave. It judges the effects on frames, which are the
/// same for stolen time, a shared core and a CPU quota. See journal/slow-servers.md.
class HealthMonitor {
 public:
  /// From this score on, the server is slow. A single pause of any length stays below it.
  static constexpr double slow_score = 3.5;

  /// has_periodic_stalls: see QuotaDetector::is_pacing_ineffective().
  void record_sample(const LoadSample& sample, bool has_periodic_stalls);

  /// Returns nothing while the server is healthy.
  [[nodiscard]] std::optional<SlowCause> get_slow_cause() const { return slow_cause_; }
  /// Returns about the number of samples with a delivery failure in the last 10 s. Stalls count as fractions.
  [[nodiscard]] double get_score() const { return score_; }
  [[nodiscard]] std::uint64_t get_slow_period_count() const { return slow_period_count_; }
  /// True if the latest sample has a delivery failure, and another recent one has too.
  [[nodiscard]] bool is_failing() const { return is_failing_; }
  /// True if over a tenth of the last second's ticks or bytes were lost.
  [[nodiscard]] bool has_heavy_loss() const { return recent_loss_share_ > 0.1; }
  /// Ends before the slow period does.
  [[nodiscard]] bool is_evacuating() const { return score_ >= slow_score; }
  /// Returns the share of the sessions that the latest sample makes leave, so an evacuation ends with the lateness.
  [[nodiscard]] double get_evacuation_share() const { return evacuation_share_; }

 private:
  double score_ = 0;
  /// Moving averages over 1 s and 10 s.
  double recent_loss_share_ = 0;
  double lasting_loss_share_ = 0;
  Duration time_since_failure_ = 1h;
  /// The time with consecutive failures, less the time without.
  Duration failing_time_{};
  bool is_failing_ = false;
  double evacuation_share_ = 0;
  std::optional<SlowCause> slow_cause_;
  std::uint64_t slow_period_count_ = 0;
  Duration slow_time_{};
  /// The time since score_ was last at slow_score or above, and how long the server stays slow after that.
  Duration recovery_time_{};
  Duration hold_time_{};
};

}  // namespace twinrender
