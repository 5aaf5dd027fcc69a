#include "client/pose/pose_predictor.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace twinrender {
namespace {

constexpr Duration history_interval_min = 6ms;
/// A tracker that is slower than its reader repeats its last pose for up to this long, although the head moves on.
constexpr Duration repetition_timeout = 30ms;
/// No multiple of a common sample interval, so that training meets every phase of a periodic timing error.
constexpr Duration training_interval = 27ms;
constexpr double angle_units_per_degree = 65536.0 / 360;
/// In angle units and millimeters per second. A faster change is no head motion, but a snap turn, a recentering or a
/// flip of the angles at a pole.
constexpr std::array speeds_max{1000 * angle_units_per_degree, 10'000.0};
constexpr std::array prior_velocities{10 * angle_units_per_degree, 100.0};

/// Angles differ the shorter way round.
std::array<double, 6> subtract_poses(const ViewPose& end, const ViewPose& start) {
  const auto subtract_angles = [](int end_angle, int start_angle) -> double {
    return static_cast<std::int16_t>(end_angle - start_angle);
  };
  return {subtract_angles(end.yaw, start.yaw),
          subtract_angles(end.pitch, start.pitch),
          subtract_angles(end.roll, start.roll),
          static_cast<double>(end.east_mm - start.east_mm),
          static_cast<double>(end.north_mm - start.north_mm),
          static_cast<double>(end.up_mm - start.up_mm)};
}

ViewPose displace_pose(const ViewPose& pose, const std::array<double, 6>& displacement) {
  const auto add_offset = [](std::int16_t offset_mm, double change_mm) {
    return static_cast<std::int16_t>(std::clamp<long>(offset_mm + std::lrint(change_mm), INT16_MIN, INT16_MAX));
  };
  return {.yaw = static_cast<std::uint16_t>(pose.yaw + std::lrint(displacement[0])),
          .pitch = static_cast<std::int16_t>(pose.pitch + std::lrint(displacement[1])),
          .roll = static_cast<std::int16_t>(pose.roll + std::lrint(displacement[2])),
          .field_of_view = pose.field_of_view,
          .east_mm = add_offset(pose.east_mm, displacement[3]),
          .north_mm = add_offset(pose.north_mm, displacement[4]),
          .up_mm = add_offset(pose.up_mm, displacement[5])};
}

}  // namespace

PosePredictor::PosePredictor() : models_{MotionModel(prior_velocities[0]), MotionModel(prior_velocities[1])} {}

void PosePredictor::add_sample(TimePoint sample_time, const ViewPose& pose) {
  if (sample_time < sample_time_) {
    return;
  }
  sample_time_ = sample_time;
  if (has_sample_ && pose == latest_.pose && sample_time - latest_.time < repetition_timeout) {
    return;
  }
  const Sample sample{sample_time, pose};
  if (!has_sample_ || !is_continuous(sample)) {
    history_count_ = 0;
  } else if (sample_time > latest_.time &&
             (history_count_ == 0 || latest_.time - get_sample(1).time >= history_interval_min)) {
    history_[history_end_++ % history_.size()] = latest_;
    history_count_ = std::min(history_count_ + 1, history_.size());
  }
  latest_ = sample;
  has_sample_ = true;
  if (sample_time >= training_time_) {
    training_time_ = advance_on_grid(training_time_, training_interval, sample_time);
    train_models();
  }
}

bool PosePredictor::is_continuous(const Sample& sample) const {
  const Duration interval = sample.time - latest_.time;
  // Samples may be delivered in batches, so their times do not resolve a shorter interval.
  const double interval_s = to_seconds(std::max<Duration>(interval, MotionModel::baselines.front()));
  const Coordinates change = subtract_poses(sample.pose, latest_.pose);
  for (std::size_t index = 0; index < change.size(); ++index) {
    if (std::abs(change[index]) > speeds_max[index / axis_count] * interval_s) {
      return false;
    }
  }
  return interval <= sample_timeout;
}

const PosePredictor::Sample& PosePredictor::get_sample(std::size_t index) const {
  return index == 0 ? latest_ : history_[(history_end_ - index) % history_.size()];
}

std::size_t PosePredictor::find_sample(TimePoint time) const {
  std::size_t index = 0;
  while (index < history_count_ && get_sample(index).time > time) {
    ++index;
  }
  return index;
}

PosePredictor::Coordinates PosePredictor::interpolate_coordinates(TimePoint time) const {
  const std::size_t index = std::max<std::size_t>(find_sample(time), 1);
  const Sample& start = get_sample(index);
  const Sample& end = get_sample(index - 1);
  const double fraction = to_seconds(time - start.time) / to_seconds(end.time - start.time);
  const Coordinates change = subtract_poses(end.pose, start.pose);
  Coordinates coordinates = subtract_poses(start.pose, latest_.pose);
  for (std::size_t axis = 0; axis < coordinates.size(); ++axis) {
    coordinates[axis] += fraction * change[axis];
  }
  return coordinates;
}

PosePredictor::PastVelocities PosePredictor::compute_past_velocities(TimePoint time) const {
  const Coordinates end = interpolate_coordinates(time);
  PastVelocities velocities;
  for (std::size_t index = 0; index < MotionModel::baselines.size(); ++index) {
    const Duration baseline = std::min(MotionModel::baselines[index], time - get_sample(history_count_).time);
    const Coordinates start = interpolate_coordinates(time - baseline);
    const double frequency_hz = 1 / to_seconds(baseline);
    for (std::size_t axis = 0; axis < end.size(); ++axis) {
      velocities[axis][index] = (end[axis] - start[axis]) * frequency_hz;
    }
  }
  return velocities;
}

void PosePredictor::train_models() {
  // A prediction starts at a sample, whose noise no interpolation has reduced, so an observation does too.
  const TimePoint time = get_sample(find_sample(latest_.time - MotionModel::horizons.back())).time;
  if (time - MotionModel::baselines.back() < get_sample(history_count_).time) {
    return;
  }
  const PastVelocities past = compute_past_velocities(time);
  const Coordinates start = interpolate_coordinates(time);
  std::array<MotionModel::FutureVelocities, 2 * axis_count> future;
  for (std::size_t index = 0; index < MotionModel::horizons.size(); ++index) {
    const Coordinates end = interpolate_coordinates(time + MotionModel::horizons[index]);
    const double frequency_hz = 1 / to_seconds(MotionModel::horizons[index]);
    for (std::size_t axis = 0; axis < end.size(); ++axis) {
      future[axis][index] = (end[axis] - start[axis]) * frequency_hz;
    }
  }
  for (MotionModel& model : models_) {
    model.age_observations(training_interval);
  }
  for (std::size_t axis = 0; axis < past.size(); ++axis) {
    models_[axis / axis_count].add_observation(past[axis], future[axis]);
  }
}

ViewPose PosePredictor::predict_pose(TimePoint now, TimePoint display_time) const {
  if (now - latest_.time > sample_timeout || latest_.time - get_sample(history_count_).time < history_interval_min) {
    return latest_.pose;
  }
  const Duration horizon = std::clamp(display_time - latest_.time, Duration{}, MotionModel::horizons.back());
  const PastVelocities past = compute_past_velocities(latest_.time);
  const std::array weights{models_[0].compute_weights(horizon), models_[1].compute_weights(horizon)};
  Coordinates displacement;
  for (std::size_t axis = 0; axis < displacement.size(); ++axis) {
    const double velocity =
        std::inner_product(past[axis].begin(), past[axis].end(), weights[axis / axis_count].begin(), 0.0);
    const double speed_max = speeds_max[axis / axis_count];
    displacement[axis] = std::clamp(velocity, -speed_max, speed_max) * to_seconds(horizon);
  }
  return displace_pose(latest_.pose, displacement);
}

}  // namespace twinrender
