#include "loadgen/head_motion.h"

#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr double stationary_probability = 0.25;
constexpr double yaw_degrees_per_s_max = 90;
constexpr double pitch_degrees_per_s_max = 20;
constexpr double pitch_degrees_max = 15;
/// The peak speed of a smoothstep curve, relative to its mean speed.
constexpr double peak_speed_ratio = 1.5;

std::int64_t to_pose_units(double degrees) {
  return static_cast<std::int64_t>(degrees * (65536.0 / 360));
}

}  // namespace

HeadMotion::HeadMotion(TimePoint start_time, const SeededRandom& random, const HeadTrace* trace)
    : random_(random), trace_(trace) {
  if (trace != nullptr) {
    trace_start_time_ = start_time - from_seconds(random_.draw_uniform(0, 2 * trace->get_duration_s()));
  }
  keyframes_.fill({start_time, random_.draw_uniform(0, 360)});
}

void HeadMotion::add_keyframe() {
  const double duration_s = random_.draw_uniform(0.5, 2);
  Keyframe next = keyframes_.back();
  next.time += from_seconds(duration_s);
  if (!random_.draw_bernoulli(stationary_probability)) {
    const double scale = duration_s / peak_speed_ratio;
    next.yaw_degrees += random_.draw_uniform(-scale, scale) * yaw_degrees_per_s_max;
    next.pitch_degrees += random_.draw_uniform(-scale, scale) * pitch_degrees_per_s_max;
    next.pitch_degrees = std::clamp(next.pitch_degrees, -pitch_degrees_max, pitch_degrees_max);
  }
  keyframes_ = {keyframes_[1], keyframes_[2], next};
}

ViewPose HeadMotion::get_pose(TimePoint time) {
  if (trace_ != nullptr) {
    return trace_->get_pose(to_seconds(time - trace_start_time_));
  }
  while (time >= keyframes_.back().time) {
    add_keyframe();
  }
  const std::size_t index = time < keyframes_[1].time ? 0 : 1;
  const Keyframe& start = keyframes_[index];
  const Keyframe& end = keyframes_[index + 1];
  const double progress = to_seconds(time - start.time) / to_seconds(end.time - start.time);
  const double weight = progress * progress * (3 - 2 * progress);
  return {.yaw = static_cast<std::uint16_t>(to_pose_units(std::lerp(start.yaw_degrees, end.yaw_degrees, weight))),
          .pitch = static_cast<std::int16_t>(to_pose_units(std::lerp(start.pitch_degrees, end.pitch_degrees, weight)))};
}

}  // namespace twinrender
