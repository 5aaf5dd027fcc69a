#include <fmt/core.h>

#include <algorithm>

#include "scenario/generator/presets.h"
#include "scenario/generator/scenario_builder.h"

namespace twinrender {
namespace {

/// Counts are at the full size, and times are shares of the duration.
struct Burst {
  double player_count;
  double arrival_time_share;
};
constexpr std::array<Burst, 2> bursts{{{50, 0.2}, {210, 0.55}}};
constexpr double resident_load_share = 0.85;
/// A quarter of the residents leave between the bursts, which makes room for the whole first one. Half leave later.
constexpr std::array<double, 4> resident_leave_time_shares{0.4, 0.8, 0.8, 1};

/// In m/s. The faster the approach, the less position noise spreads the arrivals.
constexpr double approach_speed = 15;
constexpr double approach_length_max_m = 120;
/// The reference noise of 5 m would spread the requests of a burst over more than 1 s.
constexpr double position_noise_m = 2;

/// Returns a track that crosses from source's cell into destination's at crossing_s, and stops there.
Track make_approach(PlanePosition source, PlanePosition destination, double crossing_s) {
  const double spacing_m = get_distance_m(source, destination);
  const double length_m = std::min(approach_length_max_m, spacing_m / 2);
  const PlanePosition boundary = (source + destination) * 0.5;
  const PlanePosition offset = (destination - source) * (length_m / spacing_m);
  return {{crossing_s - length_m / approach_speed, boundary - offset},
          {crossing_s + length_m / approach_speed, boundary + offset}};
}

}  // namespace

Scenario generate_arrival_burst(const GeneratorOptions& options) {
  ScenarioBuilder builder(options);
  const District& district = builder.get_district();
  RandomStream& random = builder.get_random();
  const double duration_s = builder.get_duration_s();
  const std::size_t involved_count = std::min(*options.player_count, arrival_burst_player_count);
  const auto add_walker = [&](std::string_view id_prefix, std::size_t site_index, double leave_s) {
    const PlanePosition site = district.sites[site_index];
    const double radius_m = get_distance_m(site, district.sites[district.find_neighbor(site_index)]) / 3;
    builder.add_player(id_prefix, generate_walk(site, radius_m, duration_s, random), leave_s);
  };

  std::size_t resident_count = involved_count;
  for (std::size_t index = 0; index < bursts.size(); ++index) {
    const Track track = make_approach(district.sites[district.find_neighbor(0)], district.sites[0],
                                      bursts[index].arrival_time_share * duration_s);
    const auto player_count =
        static_cast<std::size_t>(bursts[index].player_count * involved_count / arrival_burst_player_count);
    for (std::size_t count = 0; count < player_count; ++count) {
      builder.add_player(fmt::format("burst{}", index + 1), translate_track(track, random.draw_offset(1)), duration_s);
    }
    resident_count -= player_count;
  }
  for (std::size_t index = 0; index < resident_count; ++index) {
    add_walker("resident", 0, resident_leave_time_shares[index % resident_leave_time_shares.size()] * duration_s);
  }
  for (std::size_t index = involved_count; index < *options.player_count; ++index) {
    add_walker("walker", 1 + index % (district.sites.size() - 1), duration_s);
  }

  Scenario scenario = builder.finish_scenario();
  scenario.link.position_noise_m = position_noise_m;
  ScenarioSite& site = scenario.sites.front();
  if (options.is_cpu_limited) {
    site.worker_count = 1;
    (options.is_cost_serial ? site.render_serial_cost : site.render_extra_cost) = options.render_extra_cost;
  } else {
    site.max_sessions = std::lround(resident_count / resident_load_share);
  }
  return scenario;
}

}  // namespace twinrender
