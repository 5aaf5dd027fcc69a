#pragma once

#include "edge/work_totals.h"
#include "protocol/congestion_controller.h"
#include "protocol/handover.h"

namespace twinrender {

/// Applies a CongestionController to the link that all sessions of an edge share. A shaper on the host shows as a queue
/// in the socket, and any other bottleneck only in the clients' feedback. See journal/congestion-control.md.
class EgressBudget {
 public:
  /// Adds the losses of a shared bottleneck to the overflow_byte_count of sample, and lowers its link_bytes_per_s to
  /// the estimate. median_loss_ratio is that of the sessions, and is_overloaded is true while the edge limits frame
  /// rates.
  void record_sample(TimePoint now, LoadSample& sample, double median_loss_ratio, bool is_overloaded);
  /// Shortens the hold time for a player who has found no room on any edge.
  void request_probe(TimePoint now, AttemptKind kind);

  [[nodiscard]] const CongestionController& get_controller() const { return controller_; }
  [[nodiscard]] bool is_saturated() const { return has_failure_ || had_failure_; }
  [[nodiscard]] bool should_withhold_resends() const { return is_saturated() || has_tail_losses_; }
  [[nodiscard]] bool should_withhold_parity() const;
  /// True while the link may still have a limit, even if its estimate has expired.
  [[nodiscard]] bool has_recent_limit() const;
  [[nodiscard]] bool has_recent_drops(TimePoint now) const;
  /// Returns the estimate of a limit that gives the socket no backpressure.
  [[nodiscard]] std::optional<double> get_pacing_bytes_per_s() const;

 private:
  [[nodiscard]] Duration get_hold_time_max(TimePoint now, bool is_overloaded) const;

  CongestionController controller_;
  TimePoint backlog_time_ = distant_past;  ///< Of the latest sample in which the socket showed a full link.
  TimePoint drop_time_ = distant_past;     ///< Of the latest sample with losses that many sessions share.
  bool needs_pacing_ = false;              ///< Only the clients' feedback has shown the latest saturation.
  /// The delivery rate of the latest sample without a stall.
  double stall_free_bytes_per_s_ = std::numeric_limits<double>::infinity();
  /// Whether the latest sample and the one before it have lost or delayed frames on the link.
  bool has_failure_ = false;
  bool had_failure_ = false;
  /// The latest sample alone suggests an overflow. Resends would multiply the load before the controller is sure.
  bool has_tail_losses_ = false;
  TimePoint recovery_request_time_ = distant_past;
  /// The first and the latest request of joins that have waited without a pause.
  TimePoint first_join_request_time_ = distant_past;
  TimePoint join_request_time_ = distant_past;
};

}  // namespace twinrender
