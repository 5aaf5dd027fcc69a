#include "simulator/random_scenario.h"

#include <fmt/core.h>

#include "protocol/time.h"

namespace twinrender {
namespace {

constexpr double ring_radius_m = 110;
constexpr double duration_s = 150;
constexpr double fault_end_s = to_seconds(fault_end_time);
constexpr double full_turn = 2 * std::numbers::pi;

PlanePosition get_ring_position(double angle) {
  // The first site is the origin of the scenario's projection.
  return {ring_radius_m * (std::cos(angle) - 1), ring_radius_m * std::sin(angle)};
}

ScenarioPlayer generate_player(std::size_t player_index, SeededRandom& random) {
  const bool is_visitor = player_index >= 4 && random.draw_bernoulli(0.7);
  const double join_s = random.draw_uniform(0, is_visitor ? fault_end_s - 3 : 0.5);
  const double leave_s = is_visitor ? random.draw_uniform(join_s + 0.05, fault_end_s + 2) : duration_s;
  const double start_angle = random.draw_uniform(0, full_turn);
  const double direction = random.draw_bernoulli(0.5) ? 1 : -1;
  const double angle_per_s = direction * random.draw_uniform(18, 30) / ring_radius_m;
  ScenarioPlayer player{.id = fmt::format("p{}", player_index + 1),
                        .taps = {{join_s, leave_s, random.draw_uniform(0, 10)}}};
  for (int step = 0; player.waypoints.empty() || player.waypoints.back().time_s < leave_s; ++step) {
    const double time_s = std::min(join_s + step, leave_s);
    player.waypoints.push_back({time_s, get_ring_position(start_angle + angle_per_s * time_s)});
  }
  return player;
}

LinkEvent generate_bad_radio(SeededRandom& random) {
  const double start_s = random.draw_uniform(0, fault_end_s - 1);
  return {.start_s = start_s,
          .end_s = random.draw_uniform(start_s, fault_end_s),
          .overrides = {{&LinkParameters::loss_percent, random.draw_uniform(0, 10)},
                        {&LinkParameters::loss_burst_packets, random.draw_uniform(1, 4)},
                        {&LinkParameters::jitter_ms, random.draw_uniform(0, 8)},
                        {&LinkParameters::duplicate_percent, random.draw_uniform(0, 20)}}};
}

/// Followers relay the log to two learners, and the leader sends it to a single one.
std::uint32_t draw_learner_count(SeededRandom& random) {
  const double value = random.draw_uniform();
  if (value < 0.3) {
    return 1;
  }
  return value < 0.55 ? 2 : 0;
}

}  // namespace

Scenario generate_random_scenario(std::size_t voter_count, SeededRandom& random) {
  Scenario scenario{.name = "random",
                    .seed = random(),
                    .duration_s = duration_s,
                    .logic_voters = voter_count,
                    .logic_learners = draw_learner_count(random)};
  scenario.client.should_verify_frames = true;
  const Projection projection({-37.8, 145});
  const std::size_t site_count = 3 + random() % 2;
  for (std::size_t site_index = 0; site_index < site_count; ++site_index) {
    const double angle = full_turn * static_cast<double>(site_index) / static_cast<double>(site_count);
    const bool is_small = site_index >= 2 && random.draw_bernoulli(0.4);
    scenario.sites.push_back({.id = fmt::format("s{}", site_index + 1),
                              .position = projection.unproject(get_ring_position(angle)),
                              .max_sessions = static_cast<std::uint32_t>(is_small ? 1 + random() % 4 : 100),
                              .backhaul_ms = random.draw_uniform(0.5, 8),
                              .worker_count = random.draw_bernoulli(0.1) ? 2 : 1});
  }
  const std::size_t player_count = 6 + random() % 5;
  for (std::size_t player_index = 0; player_index < player_count; ++player_index) {
    scenario.players.push_back(generate_player(player_index, random));
  }
  if (random.draw_bernoulli(0.3)) {
    scenario.link_events.push_back(generate_bad_radio(random));
  }
  return scenario;
}

}  // namespace twinrender
