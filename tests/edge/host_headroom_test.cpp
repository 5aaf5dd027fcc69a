#include "edge/admission/host_headroom.h"

#include <gtest/gtest.h>

namespace twinrender {
namespace {

/// Returns the utilizations of a host whose six edges of 50 instances all use their spare frames. The first renderings
/// take required_utilization, and other processes other_utilization.
std::vector<double> simulate_host(double required_utilization, double other_utilization) {
  constexpr std::size_t instance_count = 50;
  std::array<HostHeadroom, 6> edges;
  std::array<double, 6> frames_per_tick{1, 1, 1, 2, 2, 2};
  std::vector<double> utilizations;
  while (utilizations.size() < 20) {
    double utilization = other_utilization;
    for (const double count : frames_per_tick) {
      utilization += required_utilization * count / edges.size();
    }
    utilizations.push_back(utilization);
    for (std::size_t index = 0; index < edges.size(); ++index) {
      const auto tick_count = static_cast<std::uint64_t>(frames_per_tick[index] * instance_count * ticks_per_second);
      edges[index].record_sample(
          {.interval = 1s, .work = {.tick_count = tick_count}, .host = {.utilization = utilization}}, instance_count);
      frames_per_tick[index] = 1 + std::clamp(edges[index].get_spare_frame_ratio(), 0.0, 1.0);
    }
  }
  return utilizations;
}

TEST(HostHeadroom, edges_together_fill_their_host_to_one_half) {
  const std::vector<double> utilizations = simulate_host(0.25, 0.1);
  EXPECT_NEAR(utilizations.back(), 0.5, 0.01);
  EXPECT_LT(std::ranges::max(utilizations), 0.501);
}

TEST(HostHeadroom, a_quiet_host_renders_every_frame_twice) {
  EXPECT_NEAR(simulate_host(0.2, 0.05).back(), 0.45, 0.001);
}

TEST(HostHeadroom, a_busy_host_returns_to_the_required_work_after_one_sample) {
  EXPECT_NEAR(simulate_host(0.4, 0.4).at(1), 0.8, 0.001);
}

}  // namespace
}  // namespace twinrender
