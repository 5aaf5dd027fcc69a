#pragma once

#include <optional>

#include "edge/admission/delivery_failure.h"
#include "edge/admission/frame_rate_limit.h"
#include "protocol/windowed_extremum.h"

namespace twinrender {

/// The instances of one worker, or of a whole edge, and what their resources carry.
struct Demand {
  std::size_t instance_count = 0;
  /// See CapacityEstimate::overload_instance_count_max.
  double capacity = std::numeric_limits<double>::infinity();
  std::size_t excess_count = 0;  ///< Of the instances that should leave if the overload lasts.
  /// The excess stems from arrivals that admission could not refuse, so the fewest of them bear it.
  bool is_overadmitted = false;
};

/// Restores the deadline margin of one worker, or of a whole edge. The longer frames lack it, the costlier the measure:
/// FrameQueue covers a brief overload, then the newest sessions get fewer frames while the excess hands over, and if
/// frames are still late, all sessions leave. See docs/overload.md.
class MarginController {
 public:
  MarginController();

  void record_sample(TimePoint now, const LoadSample& sample, const Demand& demand);
  /// Lets the next sample apply its capacity at once, after a known change of the supply.
  void discard_capacity_history() { instance_share_.reset(); }

  /// True if the latest sample has a delivery failure, and another recent one has too.
  [[nodiscard]] bool is_late() const { return is_late_; }
  /// True while frames are late or frame rates are limited.
  [[nodiscard]] bool is_overloaded() const { return is_late_ || limit_.instance_count > 0; }
  [[nodiscard]] bool has_recent_failure(TimePoint now) const;
  [[nodiscard]] bool is_overload_lasting() const;
  [[nodiscard]] const FrameRateLimit& get_frame_rate_limit() const { return limit_; }
  [[nodiscard]] std::size_t get_departure_count() const { return is_overload_lasting() ? excess_count_ : 0; }
  [[nodiscard]] bool is_evacuating() const;
  /// Returns the ratio of the sessions that the latest sample makes leave, so an evacuation ends with the lateness.
  [[nodiscard]] double get_evacuation_ratio() const { return evacuation_ratio_; }

 private:
  /// The moving average of 1 / Demand::capacity.
  std::optional<double> instance_share_;
  WindowedExtremum<double, std::greater<>> peak_capacity_;
  TimePoint failure_time_ = distant_past;
  bool is_late_ = false;
  /// Each rises while its condition holds, and falls otherwise.
  Duration overload_time_{};
  Duration late_time_{};
  std::size_t excess_count_ = 0;
  FrameRateLimit limit_;
  double evacuation_ratio_ = 0;
};

}  // namespace twinrender
