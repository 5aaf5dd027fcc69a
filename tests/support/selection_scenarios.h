// Synthetic scenarios that each stress one kind of movement, independently of the generator's presets.
#pragma once

#include <fmt/core.h>

#include "scenario/generator/random_stream.h"
#include "scenario/scenario.h"

namespace twinrender {

/// A player moves in straight legs at a constant speed, and turns or reverses at once between them.
struct MovementFamily {
  std::string_view name;
  double speed_min;  ///< In m/s.
  double speed_max;
  double leg_min_s;
  double leg_max_s;
  double turn_min;  ///< In radians, to either side.
  double turn_max;
  double stop_probability;
};

inline constexpr auto movement_families = std::to_array<MovementFamily>({
    {"walk", 0.8, 2, 10, 90, 0, std::numbers::pi, 0.2},
    {"tram", 5, 15, 10, 40, 0, std::numbers::pi / 2, 0.25},
    {"train", 20, 30, 20, 60, 0, 0.3, 0},
    {"shuttle", 5, 15, 15, 60, std::numbers::pi, std::numbers::pi, 0},
});

inline Scenario make_empty_scenario(double noise_m, std::uint64_t seed) {
  return {.seed = seed, .duration_s = 120, .warmup_s = 5, .link = {.position_noise_m = noise_m}};
}

/// The first site is the origin of the plane.
inline void add_site(Scenario& scenario, PlanePosition position) {
  scenario.sites.push_back(
      {.id = fmt::format("s{}", scenario.sites.size()), .position = Projection({48, 11}).unproject(position)});
}

/// Returns 400 sites at random positions with a mean density of one per spacing_m², and players who start among them.
inline Scenario make_movement_scenario(const MovementFamily& family, double spacing_m, double noise_m,
                                       std::size_t player_count, std::uint64_t seed) {
  constexpr std::size_t site_count = 400;
  const double radius_m = spacing_m * std::sqrt(site_count / std::numbers::pi);
  RandomStream random(seed);
  Scenario scenario = make_empty_scenario(noise_m, seed);
  while (scenario.sites.size() < site_count) {
    add_site(scenario, scenario.sites.empty() ? PlanePosition{} : random.draw_offset(radius_m));
  }
  scenario.players.resize(player_count);
  for (ScenarioPlayer& player : scenario.players) {
    const double speed = random.draw_uniform(family.speed_min, family.speed_max);
    double heading = random.draw_angle();
    player.waypoints = {{0, random.draw_offset(radius_m / 2)}};
    while (player.waypoints.back().time_s < scenario.duration_s) {
      const Waypoint last = player.waypoints.back();
      const double leg_s = random.draw_uniform(family.leg_min_s, family.leg_max_s);
      const double length_m = random.draw_chance(family.stop_probability) ? 0 : speed * leg_s;
      player.waypoints.push_back({last.time_s + leg_s, last.position + make_polar_offset(length_m, heading)});
      const double turn = random.draw_uniform(family.turn_min, family.turn_max);
      heading += random.draw_chance(0.5) ? turn : -turn;
    }
  }
  return scenario;
}

/// Returns two sites 400 m apart. Players "stay" circle a point of the boundary at radius_m and speed, and players
/// "leave" cross it at that speed, up to 60 degrees off the perpendicular.
inline Scenario make_boundary_scenario(double radius_m, double speed, double noise_m, std::size_t player_count,
                                       std::uint64_t seed) {
  constexpr PlanePosition center{200, 0};
  RandomStream random(seed);
  Scenario scenario = make_empty_scenario(noise_m, seed);
  add_site(scenario, {});
  add_site(scenario, center * 2);
  for (std::size_t count = 0; count < player_count; ++count) {
    const double phase = random.draw_angle();
    ScenarioPlayer stayer{.id = "stay"};
    for (int second = 0; second <= scenario.duration_s; ++second) {
      stayer.waypoints.push_back(
          {1.0 * second, center + make_polar_offset(radius_m, phase + second * speed / radius_m)});
    }
    scenario.players.push_back(stayer);
    const PlanePosition velocity = make_polar_offset(speed, random.draw_uniform(-1, 1) * std::numbers::pi / 3);
    scenario.players.push_back(
        {.id = "leave", .waypoints = {{0, center - velocity * 40}, {scenario.duration_s, center + velocity * 80}}});
  }
  return scenario;
}

}  // namespace twinrender
