#pragma once

#include "client/pose/motion_model.h"
#include "twinrender/types.h"

namespace twinrender {

/// Extrapolates the orientation and the head offset from samples at any intervals.
class PosePredictor {
 public:
  /// A motion is not extrapolated across a longer pause of the samples.
  static constexpr Duration sample_timeout = 120ms;

  PosePredictor();

  /// Ignores a sample that is older than the latest one.
  void add_sample(TimePoint sample_time, const ViewPose& pose);
  [[nodiscard]] ViewPose predict_pose(TimePoint now, TimePoint display_time) const;

  [[nodiscard]] const ViewPose& get_latest_pose() const { return latest_.pose; }
  [[nodiscard]] TimePoint get_sample_time() const { return sample_time_; }

 private:
  static constexpr std::size_t axis_count = 3;
  /// Yaw, pitch and roll, then the offset's three axes.
  using Coordinates = std::array<double, 2 * axis_count>;
  using PastVelocities = std::array<MotionModel::PastVelocities, 2 * axis_count>;

  struct Sample {
    TimePoint time;
    ViewPose pose;
  };

  [[nodiscard]] bool is_continuous(const Sample& sample) const;
  /// Index 0 is the latest sample, and history_count_ the oldest.
  [[nodiscard]] const Sample& get_sample(std::size_t index) const;
  /// Returns the index of the latest sample at or before time, or else of the oldest.
  [[nodiscard]] std::size_t find_sample(TimePoint time) const;
  /// Returns the coordinates at time, relative to the latest sample. time is within the samples.
  [[nodiscard]] Coordinates interpolate_coordinates(TimePoint time) const;
  [[nodiscard]] PastVelocities compute_past_velocities(TimePoint time) const;
  void train_models();

  Sample latest_;
  TimePoint sample_time_;  ///< Later than latest_.time if the pose was repeated.
  bool has_sample_ = false;
  std::size_t history_count_ = 0;
  std::size_t history_end_ = 0;
  TimePoint training_time_;
  std::array<MotionModel, 2> models_;  ///< Of the orientation and of the offset.
  /// A ring of the samples before latest_, thinned so that it spans the longest baseline and horizon.
  std::array<Sample, 64> history_{};
};

}  // namespace twinrender
