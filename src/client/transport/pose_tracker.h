#pragma once

#include <algorithm>

#include "protocol/stream_messages.h"

namespace twinrender {

/// Holds the latest pose, and the recent ones from which a twin warms up.
class PoseTracker {
 public:
  void set_pose(TimePoint now, const ViewPose& pose) { latest_ = {pose, now.time_since_epoch()}; }

  /// Names the latest pose as the pose of tick.
  const PoseSample& assign_pose(Tick tick) {
    if (tick % pose_history_stride == 0) {
      history_[recorded_count_++ % history_.size()] = latest_.pose;
    }
    return latest_;
  }

  [[nodiscard]] PoseHistory get_history() const {
    PoseHistory history;
    for (auto index = recorded_count_ - std::min(recorded_count_, history_.size()); index < recorded_count_; ++index) {
      history.poses.push_back(history_[index % history_.size()]);
    }
    return history;
  }

 private:
  PoseSample latest_;
  std::size_t recorded_count_ = 0;
  std::array<ViewPose, pose_history_count_max> history_{};
};

}  // namespace twinrender
