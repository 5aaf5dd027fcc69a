#pragma once

#include <functional>
#include <optional>

#include "protocol/site.h"
#include "protocol/time.h"

namespace twinrender {

inline constexpr double speed_max_m_per_s = 50;
/// A working receiver may be this far off, as between tall buildings.
inline constexpr double position_error_max_m = 300;
/// Samples within a shorter interval confirm nothing, since an application may pass its latest fix on every refresh.
inline constexpr Duration fix_interval_min = 400ms;
/// This many samples confirm an unexpected position.
inline constexpr int jump_sample_count = 3;

struct PositionSample {
  TimePoint time;
  PlanePosition position;
};

/// Maps the positions of one projection to those of another.
using PositionConversion = std::function<PlanePosition(PlanePosition)>;

/// Decides whether the samples that a track rejects are a real jump: they must agree with each other, and last the
/// longer the less plausible the jump is. See journal/position-fixes.md.
class JumpDetector {
 public:
  /// Records a sample that the track has accepted. is_repeated: it equals a recent sample exactly.
  void add_inlier(const PositionSample& sample, bool is_repeated);
  /// Returns true if the track must restart at sample. tolerance_m is the distance between two samples that their noise
  /// explains, and timeout the longest pause between the samples of one jump.
  [[nodiscard]] bool add_outlier(const PositionSample& sample, bool is_repeated, double tolerance_m, Duration timeout);
  void convert_positions(const PositionConversion& convert);

  /// True once the samples have shown noise or motion. A repeated sample is then no new measurement.
  [[nodiscard]] bool has_varying_samples() const { return has_varying_samples_; }

 private:
  /// Outliers that agree with each other.
  struct OutlierRun {
    PositionSample first;
    PositionSample last;
    int sample_count = 1;
    int distinct_sample_count = 1;
  };

  [[nodiscard]] bool is_confirmed(const OutlierRun& run) const;

  std::optional<TimePoint> track_start_time_;
  PositionSample last_measurement_;  ///< The track's latest sample that was not repeated.
  std::optional<OutlierRun> outliers_;
  bool has_varying_samples_ = false;
};

}  // namespace twinrender
