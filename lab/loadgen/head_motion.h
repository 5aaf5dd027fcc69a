#pragma once

#include "protocol/seeded_random.h"
#include "protocol/time.h"

namespace twinrender {

/// A head that turns smoothly at up to 90°/s, and is stationary for a quarter of the time.
class HeadMotion {
 public:
  HeadMotion(TimePoint start_time, const SeededRandom& random);

  /// now does not decrease.
  [[nodiscard]] ViewPose get_pose(TimePoint now);

 private:
  struct Angles {
    double yaw_degrees = 0;
    double pitch_degrees = 0;
  };

  void start_segment();

  SeededRandom random_;
  TimePoint start_time_;
  TimePoint end_time_;
  Angles start_;
  Angles end_;
};

}  // namespace twinrender
