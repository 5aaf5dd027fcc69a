#include "dashboard/demo_route.h"

#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr double speed_m_per_s = 25;
constexpr double arrival_distance_m = 10;
constexpr double yaw_turns_per_s_max = 0.08;
constexpr std::size_t candidate_count_max = 3;

}  // namespace

void DemoRoute::advance_ride(Duration duration, const SiteList& sites) {
  if (get_distance_m(position_, target_) <= arrival_distance_m) {
    choose_target(sites);
  }
  const double distance_m = get_distance_m(position_, target_);
  if (distance_m <= arrival_distance_m) {
    velocity_ = {};
    return;
  }
  const double duration_s = std::min(to_seconds(duration), distance_m / speed_m_per_s);
  velocity_ = (target_ - position_) * (speed_m_per_s / distance_m);
  position_ = position_ + velocity_ * duration_s;
  const double heading_turns = std::atan2(velocity_.east_m, velocity_.north_m) / (2 * std::numbers::pi);
  const double step_max = yaw_turns_per_s_max * duration_s;
  yaw_turns_ += std::clamp(std::remainder(heading_turns - yaw_turns_, 1), -step_max, step_max);
}

void DemoRoute::choose_target(const SiteList& sites) {
  std::multimap<double, const SiteDescriptor*> candidates;
  for (const SiteDescriptor& site : sites) {
    if (const double distance_m = get_distance_m(projection_.project(site.position), position_);
        distance_m > arrival_distance_m) {
      candidates.emplace(distance_m, &site);
    } else {
      ++visit_counts_[site.id];
    }
  }
  if (!candidates.empty()) {
    const auto end = std::next(candidates.begin(), std::min(candidates.size(), candidate_count_max));
    const auto choice = std::ranges::min_element(
        candidates.begin(), end, {}, [&](const auto& candidate) { return visit_counts_[candidate.second->id]; });
    target_ = projection_.project(choice->second->position);
  }
}

ViewPose DemoRoute::get_pose() const {
  return {.yaw = static_cast<std::uint16_t>(std::llrint(yaw_turns_ * 65536))};
}

}  // namespace twinrender
