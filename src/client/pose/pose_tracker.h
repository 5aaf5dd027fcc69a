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
  /// Replaces that of the samples. See Eyes::get_head_field_of_view().
  void fix_field_of_view(std::uint16_t field_of_view) { fixed_field_of_view_ = field_of_view; }
  void set_prediction(bool is_enabled) { is_prediction_enabled_ = is_enabled; }
  [[nodiscard]] bool is_prediction_enabled() const { return is_prediction_enabled_; }
  /// See ViewMargin. Without it there is no margin, since a wider frame has less detail and only an application that
  /// reprojects can display it. See journal/reprojection.md.
  void set_view_margin(double degrees_per_s) { margin_degrees_per_s_ = degrees_per_s; }
  /// Has no effect after set_view_margin().
  void enable_default_margin() { margin_degrees_per_s_ = margin_degrees_per_s_.value_or(default_margin_degrees_per_s); }
  /// Returns the time from the latest assignment to the display of its frame.
  [[nodiscard]] Duration get_lead() const { return lead_; }

  /// Returns the pose with which every stream renders tick.
  [[nodiscard]] PoseSample assign_pose(TimePoint now, Tick tick, TimePoint display_time) {
    lead_ = std::max(display_time - now, Duration{});
    const PoseSample sample = create_sample(now, display_time, margin_);
    if (tick % pose_history_stride == 0) {
      history_[recorded_count_++ % history_.size()] = sample.pose;
    }
    return sample;
  }

  /// Returns the pose of a second rendering.
  [[nodiscard]] PoseSample assign_second_pose(TimePoint now, TimePoint display_time) {
    return create_sample(now, display_time, second_margin_);
  }

  /// Returns the best estimate of the pose at display_time, without a margin.
  [[nodiscard]] ViewPose predict_pose(TimePoint now, TimePoint display_time) const {
    ViewPose pose = is_prediction_enabled_ ? predictor_.predict_pose(now, display_time) : predictor_.get_latest_pose();
    pose.field_of_view = fixed_field_of_view_.value_or(pose.field_of_view);
    return pose;
  }

  [[nodiscard]] PoseHistory get_history() const {
    PoseHistory history;
    for (auto index = recorded_count_ - std::min(recorded_count_, history_.size()); index < recorded_count_; ++index) {
      history.poses.push_back(history_[index % history_.size()]);
    }
    return history;
  }

 private:
  /// Covers a recorded head's prediction error in over 99% of the frames, also vertically at an aspect of 16:9.
  static constexpr double default_margin_degrees_per_s = 240;

  [[nodiscard]] PoseSample create_sample(TimePoint now, TimePoint display_time, ViewMargin& margin) const {
    ViewPose pose = predict_pose(now, display_time);
    pose.field_of_view = margin.widen_field_of_view(pose.field_of_view, margin_degrees_per_s_.value_or(0),
                                                    std::max(display_time - now, Duration{}));
    return {pose, predictor_.get_sample_time().time_since_epoch()};
  }

  bool is_prediction_enabled_ = true;
  std::optional<std::uint16_t> fixed_field_of_view_;
  Duration lead_{};
  std::optional<double> margin_degrees_per_s_;
  ViewMargin margin_;
  ViewMargin second_margin_;
  std::size_t recorded_count_ = 0;
  PosePredictor predictor_;
  std::array<ViewPose, pose_history_count_max> history_{};
};

}  // namespace twinrender
