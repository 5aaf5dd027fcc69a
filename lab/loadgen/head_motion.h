#pragma once

#include <array>

#include "protocol/seeded_random.h"
#include "protocol/time.h"
#include "scenario/traces.h"

namespace twinrender {

/// A head that turns smoothly at up to 90°/s, and is stationary for a quarter of the time.
class HeadMotion {
 public:
  /// With a trace, which must outlive it, the head replays that from a random offset instead.
  HeadMotion(TimePoint start_time, const SeededRandom& random, const HeadTrace* trace = nullptr);

  /// time is at most 0.5 s before that of any earlier call.
  [[nodiscard]] ViewPose get_pose(TimePoint time);

 private:
  struct Keyframe {
    TimePoint time;
    double yaw_degrees = 0;
    double pitch_degrees = 0;
  };

  void add_keyframe();

  SeededRandom random_;
  const HeadTrace* trace_;
  TimePoint trace_start_time_;
  std::array<Keyframe, 3> keyframes_;  ///< The latest, in time order.
};

}  // namespace twinrender
