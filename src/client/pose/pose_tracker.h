#pragma once

#include <algorithm>

#include "client/pose/pose_predictor.h"
#include "client/pose/view_margin.h"
#include "protocol/stream_messages.h"

namespace twinrender {

/// Chooses each tick's pose, and holds the recent ones from which a twin warms up.
class PoseTracker {
 public:
  void set_pose(TimePoint sample_time, const ViewPose& pose) { predictor_.add_sample(sample_time, pose); }
  void set_prediction(bool is_enabled) { is_prediction_enabled_ = is_enabled; }
  void set_view_margin(double degrees_per_s) { margin_.set_rate(degrees_per_s); }
  /// Returns the time from the latest assignment to the display of its frame.
  [[nodiscard]] Duration get_lead() const { return lead_; }

  /// Returns the pose with which every stream renders tick.
  [[nodiscard]] PoseSample assign_pose(TimePoint now, Tick tick, TimePoint display_time) {
    lead_ = std::max(display_time - now, Duration{});
    ViewPose pose = is_prediction_enabled_ ? predictor_.predict_pose(now, display_time) : predictor_.get_latest_pose();
    pose.field_of_view = margin_.widen_field_of_view(pose.field_of_view, lead_);
    if (tick % pose_history_stride == 0) {
      history_[recorded_count_++ % history_.size()] = pose;
    }
    return {pose, predictor_.get_sample_time().time_since_epoch()};
  }

  [[nodiscard]] PoseHistory get_history() const {
    PoseHistory history;
    for (auto index = recorded_count_ - std::min(recorded_count_, history_.size()); index < recorded_count_; ++index) {
      history.poses.push_back(history_[index % history_.size()]);
    }
    return history;
  }

 private:
  bool is_prediction_enabled_ = true;
  Duration lead_{};
  ViewMargin margin_;
  std::size_t recorded_count_ = 0;
  PosePredictor predictor_;
  std::array<ViewPose, pose_history_count_max> history_{};
};

}  // namespace twinrender
