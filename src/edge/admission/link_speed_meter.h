#pragma once

#include "edge/work_totals.h"

namespace twinrender {

/// Measures the speed of a link while it is saturated, which reveals a shaper that the host does not state.
class LinkSpeedMeter {
 public:
  /// previous_bytes_per_s is the load before sample.
  void record_sample(const LoadSample& sample, double previous_bytes_per_s);
  /// Is infinite at first. It grows with the age of the measurement, since only more load shows that a limit has risen.
  [[nodiscard]] double get_bytes_per_s() const;

 private:
  /// The value grows with the third power of its age, and has doubled at this age.
  static constexpr Duration default_doubling_age = 120s;

  /// The current series of saturated intervals, from the end of its first one.
  Duration series_time_{};
  std::uint64_t series_byte_count_ = 0;
  double bytes_per_s_before_series_ = 0;
  bool is_saturated_ = false;
  double bytes_per_s_ = std::numeric_limits<double>::infinity();
  Duration age_{};
  Duration doubling_age_ = default_doubling_age;
};

}  // namespace twinrender
