#include "scenario/generator/scenario_builder.h"

#include <algorithm>

#include "protocol/errors.h"
#include "scenario/scenario_limits.h"
#include "scenario/site_load.h"

namespace twinrender {
namespace {

constexpr double players_per_site = 40'000.0 / 300;
constexpr std::size_t default_site_count_min = 4;
/// Keeps waypoints.csv below scenario_limits::table_size_max.
constexpr std::size_t waypoint_count_max = 20'000'000;

}  // namespace

std::size_t get_site_count(const GeneratorOptions& options) {
  return options.site_count.value_or(std::clamp<std::size_t>(std::lround(*options.player_count / players_per_site),
                                                             default_site_count_min, scenario_limits::site_count_max));
}

ScenarioBuilder::ScenarioBuilder(const GeneratorOptions& options, std::size_t venue_site_count)
    : random_(options.seed),
      district_(select_district(options, get_site_count(options),
                                std::min(venue_site_count, (get_site_count(options) + 1) / 2), random_)),
      scenario_{.name = std::string(get_enum_name(preset_names, options.preset)),
                .seed = options.seed,
                .duration_s = *options.duration_s,
                .warmup_s = warmup_s,
                .logic_voters = options.logic_voters} {
  for (const PlanePosition position : district_.sites) {
    scenario_.sites.push_back({.id = fmt::format("s{}", scenario_.sites.size() + 1),
                               .position = Projection(district_.center).unproject(position),
                               .backhaul_ms = std::round(random_.draw_uniform(10, 80)) / 10});
  }
}

double ScenarioBuilder::draw_taps_per_s() {
  const double mean_taps_per_s = scenario_.players.size() % 20 == 0 ? 3.8 : 0.3;
  return mean_taps_per_s * random_.draw_uniform(0.6, 1.4);
}

ScenarioPlayer& ScenarioBuilder::add_player(std::string_view id_prefix, const Track& track, double join_s,
                                            double leave_s, double taps_per_s) {
  ScenarioPlayer player{.id = fmt::format("{}-{}", id_prefix, scenario_.players.size() + 1),
                        .waypoints = {{join_s, interpolate_position(track, join_s)}},
                        .taps = {{join_s, leave_s, taps_per_s}}};
  std::ranges::copy_if(track, std::back_inserter(player.waypoints), [&](const Waypoint& waypoint) {
    return waypoint.time_s > join_s + 0.01 && waypoint.time_s < leave_s - 0.01;  // Distinct times after rounding.
  });
  player.waypoints.push_back({leave_s, interpolate_position(track, leave_s)});
  const Projection district_projection(district_.center);
  const Projection scenario_projection = scenario_.get_projection();
  for (Waypoint& waypoint : player.waypoints) {
    waypoint.position = scenario_projection.project(district_projection.unproject(waypoint.position));
  }
  waypoint_count_ += player.waypoints.size();
  if (waypoint_count_ > waypoint_count_max || scenario_.players.size() == scenario_limits::player_count_max) {
    throw InputError(fmt::format("the scenario exceeds {} waypoints or {} players; lower --players or --duration",
                                 waypoint_count_max, scenario_limits::player_count_max));
  }
  return scenario_.players.emplace_back(std::move(player));
}

ScenarioPlayer& ScenarioBuilder::add_player(std::string_view id_prefix, const Track& track, double leave_s) {
  const double join_s = draw_join_time_s();
  return add_player(id_prefix, track, join_s, leave_s, draw_taps_per_s());
}

Scenario ScenarioBuilder::finish_scenario() {
  const std::vector<std::uint32_t> peak_loads = estimate_peak_loads(scenario_);
  for (std::size_t index = 0; index < peak_loads.size(); ++index) {
    scenario_.sites[index].max_sessions = std::min<std::uint32_t>(
        std::lround(1.5 * peak_loads[index] + players_per_site), scenario_limits::session_count_max);
  }
  return std::move(scenario_);
}

}  // namespace twinrender
