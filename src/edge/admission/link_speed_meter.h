#pragma once

#include "edge/work_totals.h"

namespace twinrender {

/// Measures the speed of a link while it is saturated, which reveals a shaper that the host does not state. Only more
/// load shows that a limit has ended, so each measurement expires. See journal/bugs/edge/link-speed-expiry.md.
class LinkSpeedMeter {
 public:
  void record_sample(const LoadSample& sample);
  /// Discards the measurement unless the link has just been saturated or tested. Returns true if it did.
  bool try_discard_measurement();

  /// Is infinite without a measurement. After a hold time, it grows with the measurement's age until that expires.
  [[nodiscard]] double get_bytes_per_s() const;
  /// True if a speed was measured in the last minutes, so the limit may still exist.
  [[nodiscard]] bool is_limit_suspected() const { return age_ < limit_memory; }
  /// True for the lifetime of the last measurement, even if it has been discarded.
  [[nodiscard]] bool is_limit_recent() const;
  /// True while a measurement is valid that has recurred, or has been confirmed for the longest hold time.
  [[nodiscard]] bool is_limit_lasting() const;
  /// Returns the last speed while the limit is suspected, until the link has carried more. Otherwise infinite.
  [[nodiscard]] double get_suspected_bytes_per_s() const;
  /// Returns the last speed for some minutes if it has returned after an expiry, as a shaper's does. Otherwise
  /// infinite.
  [[nodiscard]] double get_recurring_bytes_per_s() const;

 private:
  static constexpr Duration limit_memory = 600s;
  static constexpr double unlimited = std::numeric_limits<double>::infinity();

  void record_measurement(double bytes_per_s);
  void expire_measurement();

  /// The current series of saturated intervals, from the end of its first one.
  Duration series_time_{};
  std::uint64_t series_byte_count_ = 0;
  bool is_saturated_ = false;
  double bytes_per_s_ = unlimited;
  Duration excess_time_{};  ///< For how long the link has carried more than bytes_per_s_ without saturation.
  bool has_expired_ = true;
  /// The speed of the previous measurement that expired, if it was still suspected.
  double expired_bytes_per_s_ = unlimited;
  Duration time_since_expiry_ = limit_memory;
  Duration age_ = limit_memory;
  /// Grows with the time for which measurements have confirmed the limit.
  Duration hold_time_{};
};

}  // namespace twinrender
