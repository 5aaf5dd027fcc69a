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

HeadMotion::HeadMotion(TimePoint start_time, const SeededRandom& random)
    : random_(random), end_time_(start_time), end_{random_.draw_uniform(0, 360)} {}

void HeadMotion::start_segment() {
  const double duration_s = random_.draw_uniform(0.5, 2);
  start_time_ = end_time_;
  end_time_ += from_seconds(duration_s);
  start_ = end_;
  if (!random_.draw_bernoulli(stationary_probability)) {
    const double scale = duration_s / peak_speed_ratio;
    end_.yaw_degrees += random_.draw_uniform(-scale, scale) * yaw_degrees_per_s_max;
    end_.pitch_degrees += random_.draw_uniform(-scale, scale) * pitch_degrees_per_s_max;
    end_.pitch_degrees = std::clamp(end_.pitch_degrees, -pitch_degrees_max, pitch_degrees_max);
  }
}

ViewPose HeadMotion::get_pose(TimePoint now) {
  while (now >= end_time_) {
    start_segment();
  }
  const double progress = to_seconds(now - start_time_) / to_seconds(end_time_ - start_time_);
  const double weight = progress * progress * (3 - 2 * progress);
  return {
      .yaw = static_cast<std::uint16_t>(to_pose_units(std::lerp(start_.yaw_degrees, end_.yaw_degrees, weight))),
      .pitch = static_cast<std::int16_t>(to_pose_units(std::lerp(start_.pitch_degrees, end_.pitch_degrees, weight)))};
}

}  // namespace twinrender
