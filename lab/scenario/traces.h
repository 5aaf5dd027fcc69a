// Recordings that a scenario replays. Each repeats forever. The constructors read a file, and throw InputError with the
// file, line and cause.
#pragma once

#include <filesystem>
#include <vector>

#include "protocol/time.h"
#include "twinrender/types.h"

namespace twinrender {

/// A table with the columns time_ms and round_trip_ms. A row applies until the next one.
class RoundTripTrace {
 public:
  explicit RoundTripTrace(const std::filesystem::path& path);

  /// time counts from the first row, and is not negative.
  [[nodiscard]] double get_round_trip_ms(Duration time) const;

 private:
  std::vector<double> times_ms_;
  std::vector<double> round_trips_ms_;
};

/// A Mahimahi trace: each line is a time in milliseconds at which the link can deliver opportunity_size bytes.
class DeliveryTrace {
 public:
  static constexpr std::int64_t opportunity_size = 1500;

  explicit DeliveryTrace(const std::filesystem::path& path);

  /// Returns the index of the first opportunity at or after time. Indexes continue through the repetitions.
  [[nodiscard]] std::int64_t find_opportunity(Duration time) const;
  [[nodiscard]] Duration get_opportunity_time(std::int64_t index) const;

 private:
  std::vector<Duration> times_;
};

/// A table with the columns time_s, yaw_rad, pitch_rad and, optionally, roll_rad. It plays forwards and backwards in
/// turn, so that the head never jumps.
class HeadTrace {
 public:
  explicit HeadTrace(const std::filesystem::path& path);

  [[nodiscard]] double get_duration_s() const { return times_s_.back() - times_s_.front(); }
  /// Interpolates each angle linearly, the shorter way round. time_s counts from the first row.
  [[nodiscard]] ViewPose get_pose(double time_s) const;

 private:
  std::vector<double> times_s_;
  std::vector<std::array<double, 3>> angles_rad_;
};

}  // namespace twinrender
