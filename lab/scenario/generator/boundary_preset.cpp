#include <algorithm>

#include "scenario/generator/presets.h"
#include "scenario/generator/scenario_builder.h"

namespace twinrender {
namespace {

constexpr double taps_per_s = 3;
constexpr double walking_speed = 1.4;  ///< In m/s.
constexpr double riding_speed = 8;
constexpr double near_backhaul_ms = 1;
constexpr double far_backhaul_ms = 8;

/// The middle of the line between two neighboring sites.
struct Boundary {
  PlanePosition center;
  PlanePosition across;  ///< A unit vector.
  PlanePosition along;
  double half_spacing_m = 0;
};

Boundary find_boundary(const District& district, std::size_t site_index) {
  const PlanePosition first = district.sites[site_index];
  const PlanePosition second = district.sites[district.find_neighbor(site_index)];
  const double spacing_m = get_distance_m(first, second);
  const PlanePosition across = (second - first) * (1 / spacing_m);
  return {(first + second) * 0.5, across, {-across.north_m, across.east_m}, spacing_m / 2};
}

Track generate_wander(const Boundary& boundary, double duration_s, RandomStream& random) {
  Track track;
  while (track.empty() || track.back().time_s < duration_s) {
    const PlanePosition on_boundary = boundary.center + boundary.along * random.draw_uniform(-50, 50);
    const PlanePosition goal = on_boundary + boundary.across * random.draw_uniform(-20, 20);
    track.push_back(
        {track.empty() ? 0 : track.back().time_s + 1 + get_distance_m(track.back().position, goal) / walking_speed,
         goal});
  }
  return track;
}

Track generate_circle(const Boundary& boundary, double duration_s, RandomStream& random) {
  const double radius_m = random.draw_uniform(10, 30);
  const double phase = random.draw_angle();
  Track track;
  while (track.empty() || track.back().time_s < duration_s) {
    const double time_s = 3.0 * track.size();
    track.push_back({time_s, boundary.center + make_polar_offset(radius_m, phase + time_s * walking_speed / radius_m)});
  }
  return track;
}

/// Starts on one side of the boundary, crosses it during the first half of the run, and stops near the other site.
Track generate_departure(const Boundary& boundary, double duration_s, RandomStream& random) {
  const double speed = random.draw_chance(0.5) ? walking_speed : riding_speed;
  const double crossing_s = duration_s * random.draw_uniform(0.2, 0.5);
  const double before_m = std::min(boundary.half_spacing_m, 40.0);
  const double after_m = std::min(boundary.half_spacing_m, 200.0);
  return {{crossing_s - before_m / speed, boundary.center - boundary.across * before_m},
          {crossing_s + after_m / speed, boundary.center + boundary.across * after_m}};
}

/// Gives each site the other backhaul than its nearest neighbor. The pairs form a forest, so this is always possible.
void assign_backhaul(const District& district, std::size_t site_index, std::vector<ScenarioSite>& sites) {
  const std::size_t neighbor_index = district.find_neighbor(site_index);
  sites[site_index].backhaul_ms = near_backhaul_ms;
  if (sites[neighbor_index].backhaul_ms == 0) {
    assign_backhaul(district, neighbor_index, sites);
  }
  sites[site_index].backhaul_ms = near_backhaul_ms + far_backhaul_ms - sites[neighbor_index].backhaul_ms;
}

}  // namespace

Scenario generate_boundary(const GeneratorOptions& options) {
  ScenarioBuilder builder(options);
  const District& district = builder.get_district();
  RandomStream& random = builder.get_random();
  const double duration_s = builder.get_duration_s();
  for (std::size_t index = 0; index < *options.player_count; ++index) {
    const Boundary boundary = find_boundary(district, random.draw_index(district.sites.size()));
    const auto add_player = [&](std::string_view id_prefix, const Track& track) {
      builder.add_player(id_prefix, track, builder.draw_join_time_s(), duration_s, taps_per_s);
    };
    switch (index % 4) {
      case 0:
        add_player("stay-stand", {{0, boundary.center + boundary.along * random.draw_uniform(-30, 30)}});
        break;
      case 1:
        add_player("stay-wander", generate_wander(boundary, duration_s, random));
        break;
      case 2:
        add_player("stay-circle", generate_circle(boundary, duration_s, random));
        break;
      default:
        add_player("leave", generate_departure(boundary, duration_s, random));
    }
  }

  Scenario scenario = builder.finish_scenario();
  scenario.link.position_noise_m = 15;
  scenario.link.position_correlation_s = 5;
  scenario.link.position_outlier_percent = 0.5;
  scenario.link.jitter_ms = 2;
  scenario.link.duplicate_percent = 2;
  for (ScenarioSite& site : scenario.sites) {
    site.backhaul_ms = 0;
  }
  for (std::size_t index = 0; index < scenario.sites.size(); ++index) {
    assign_backhaul(district, index, scenario.sites);
  }
  return scenario;
}

}  // namespace twinrender
