#include "scenario/generator/suburbs.h"

#include <algorithm>

#include "protocol/errors.h"
#include "scenario/generator/presets.h"
#include "scenario/generator/scenario_builder.h"

namespace twinrender {
namespace {

constexpr std::size_t suburb_site_count_min = 2;
/// Between the outermost paths of two suburbs.
constexpr double suburb_gap_m = 200;

struct Bounds {
  PlanePosition minimum;
  PlanePosition maximum;
};

/// Includes the first site, which is the origin.
Bounds measure_bounds(const Scenario& suburb) {
  Bounds bounds;
  for (const ScenarioPlayer& player : suburb.players) {
    for (const auto& [time_s, position] : player.waypoints) {
      bounds.minimum = {std::min(bounds.minimum.east_m, position.east_m),
                        std::min(bounds.minimum.north_m, position.north_m)};
      bounds.maximum = {std::max(bounds.maximum.east_m, position.east_m),
                        std::max(bounds.maximum.north_m, position.north_m)};
    }
  }
  return bounds;
}

std::vector<Scenario> generate_each_suburb(const GeneratorOptions& options) {
  const std::size_t event_player_count = options.preset == Preset::crowd_event ? get_event_player_count(options) : 0;
  std::size_t player_count = *options.player_count - event_player_count;
  std::size_t site_count = get_site_count(options);
  std::vector<Scenario> suburbs;
  for (std::size_t remaining_count = options.suburb_count; remaining_count > 0; --remaining_count) {
    const bool has_event = suburbs.empty() && event_player_count > 0;
    const std::size_t suburb_player_count = player_count / remaining_count;
    const std::size_t suburb_site_count =
        std::max(site_count / remaining_count, has_event ? 2 * get_event_site_count(event_player_count) : 0);
    if (suburb_player_count == 0 || suburb_site_count < suburb_site_count_min || suburb_site_count > site_count) {
      throw InputError(fmt::format("--suburbs {} leaves a suburb without players or with fewer than {} sites",
                                   options.suburb_count, suburb_site_count_min));
    }
    player_count -= suburb_player_count;
    site_count -= suburb_site_count;
    GeneratorOptions suburb = options;
    suburb.suburb_count = 1;
    suburb.seed = options.seed * options.suburb_count + suburbs.size();
    suburb.preset = has_event ? Preset::crowd_event : Preset::rush_hour;
    suburb.player_count = suburb_player_count + (has_event ? event_player_count : 0);
    suburb.event_player_count = event_player_count;
    suburb.site_count = suburb_site_count;
    suburbs.push_back(generate_scenario(suburb));
  }
  return suburbs;
}

void append_suburb(Scenario suburb, const std::string& prefix, PlanePosition offset, const Projection& projection,
                   Scenario& city) {
  for (const ScenarioSite& site : suburb.sites) {
    ScenarioSite& moved = city.sites.emplace_back(site);
    moved.id = prefix + site.id;
    moved.position = projection.unproject(suburb.get_projection().project(site.position) + offset);
  }
  for (ScenarioPlayer& player : suburb.players) {
    player.id = prefix + player.id;
    for (Waypoint& waypoint : player.waypoints) {
      waypoint.position = waypoint.position + offset;
    }
    city.players.push_back(std::move(player));
  }
}

}  // namespace

Scenario generate_suburbs(const GeneratorOptions& options) {
  std::vector<Scenario> suburbs = generate_each_suburb(options);
  const Projection projection = suburbs.front().get_projection();
  const PlanePosition corner = measure_bounds(suburbs.front()).minimum;
  const auto column_count = static_cast<std::size_t>(std::ceil(std::sqrt(suburbs.size())));
  Scenario city = suburbs.front();
  city.seed = options.seed;
  city.sites.clear();
  city.players.clear();

  PlanePosition cursor = corner;
  double row_top_m = corner.north_m;
  for (std::size_t index = 0; index < suburbs.size(); ++index) {
    if (index > 0 && index % column_count == 0) {
      cursor = {corner.east_m, row_top_m + suburb_gap_m};
    }
    const Bounds bounds = measure_bounds(suburbs[index]);
    const PlanePosition offset = cursor - bounds.minimum;
    append_suburb(std::move(suburbs[index]), fmt::format("d{}-", index + 1), offset, projection, city);
    cursor.east_m = bounds.maximum.east_m + offset.east_m + suburb_gap_m;
    row_top_m = std::max(row_top_m, bounds.maximum.north_m + offset.north_m);
  }
  return city;
}

}  // namespace twinrender
