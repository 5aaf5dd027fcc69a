#pragma once

#include "edge/work_totals.h"

namespace twinrender {

/// Measures the speed of a link while it is saturated, which reveals a shaper that the host does not state. Only more
/// load shows that a limit has ended, so each measurement expires. See journal/link-speed-expiry.md.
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
  /// Returns the last speed for some minutes if it has returned after an expiry, as a shaper's does. Otherwise
  /// infinite.
  [[nodiscard]] double get_recurring_bytes_per_s() const;

 private:
  static constexpr Duration limit_memory = 600s;

  void expire_measurement();

  /// The current series of saturated intervals, from the end of its first one.
  Duration series_time_{};
  std::uint64_t series_byte_count_ = 0;
  bool is_saturated_ = false;
  double bytes_per_s_ = 0;
  bool has_expired_ = true;
  /// The speed of the previous measurement that expired, or 0.
  double expired_bytes_per_s_ = 0;
  Duration time_since_expiry_ = limit_memory;
  Duration age_ = limit_memory;
  /// Grows with the time for which measurements have confirmed the limit.
  Duration hold_time_{};
};

}  // namespace twinrender
