#include "history/overdue_counter.h"

#include "history/definitions.h"

namespace twinrender {
namespace {

constexpr double overdue_distance_m = 50;
constexpr std::int64_t sample_interval_us = second_us / 2;
/// The fewest consecutive samples that span more than 5 s.
constexpr int overdue_sample_count = 12;

std::vector<PlanePosition> list_server_positions(const Scenario& scenario) {
  std::vector<PlanePosition> positions(scenario.sites.size());
  std::ranges::transform(scenario.sites, positions.begin(),
                         [projection = scenario.get_projection()](const ScenarioSite& server) {
                           return projection.project(server.position);
                         });
  return positions;
}

std::vector<PlanePosition> remove_duplicates(std::vector<PlanePosition> positions) {
  std::ranges::sort(positions, {}, [](PlanePosition position) { return std::pair(position.east_m, position.north_m); });
  positions.erase(std::unique(positions.begin(), positions.end()), positions.end());
  return positions;
}

}  // namespace

OverdueCounter::OverdueCounter(const Scenario& scenario)
    : scenario_(scenario),
      server_positions_(list_server_positions(scenario)),
      site_positions_(remove_duplicates(server_positions_)),
      site_index_(site_positions_),
      neighbors_(scenario.sites.size()) {}

bool OverdueCounter::has_closer_site(PlanePosition position, std::size_t serving_site_index) {
  const PlanePosition serving_position = server_positions_[serving_site_index];
  std::vector<Neighbor>& neighbors = neighbors_[serving_site_index];
  if (neighbors.empty()) {
    for (const PlanePosition& other : site_positions_) {
      neighbors.push_back({get_distance_m(serving_position, other), other});
    }
    std::ranges::sort(neighbors, {}, &Neighbor::distance_m);
  }
  const double serving_distance_m = get_distance_m(position, serving_position);
  for (const Neighbor& neighbor : neighbors) {
    // By the triangle inequality, this site and all later ones are farther from the player than the serving site.
    if (neighbor.distance_m > 2 * serving_distance_m) {
      break;
    }
    if (get_distance_m(position, neighbor.position) <= serving_distance_m - overdue_distance_m) {
      return true;
    }
  }
  return false;
}

std::uint64_t OverdueCounter::count_overdue_handovers(const PlayerSummary& player) {
  if (player.runs.empty()) {
    return 0;
  }
  const ScenarioPlayer& route = scenario_.players[player.player_index];
  const auto leave_us = static_cast<std::int64_t>(get_leave_us(scenario_, route));
  auto run = player.runs.begin();
  std::uint64_t overdue_count = 0;
  int consecutive_count = 0;
  for (std::int64_t time_us =
           std::max(static_cast<std::int64_t>(scenario_.warmup_s * second_us), run->first_display_us);
       time_us < leave_us; time_us += sample_interval_us) {
    while (run + 1 != player.runs.end() && run[1].first_display_us <= time_us) {
      ++run;
    }
    const PlanePosition position = route.get_position(static_cast<double>(time_us) / second_us);
    consecutive_count = has_closer_site(position, run->site_index) ? consecutive_count + 1 : 0;
    overdue_count += consecutive_count == overdue_sample_count ? 1 : 0;
  }
  return overdue_count;
}

std::uint64_t OverdueCounter::count_nearest_site_changes(const ScenarioPlayer& route) const {
  const double start_us = std::max(scenario_.warmup_s * second_us, get_join_us(route));
  const auto leave_us = static_cast<std::int64_t>(get_leave_us(scenario_, route));
  std::uint64_t change_count = 0;
  std::optional<SiteIndex::Nearest> nearest;
  PlanePosition queried_position;
  for (auto time_us = static_cast<std::int64_t>(start_us); time_us < leave_us; time_us += sample_interval_us) {
    const PlanePosition position = route.get_position(static_cast<double>(time_us) / second_us);
    if (!nearest || get_distance_m(position, queried_position) > nearest->valid_radius_m) {
      const std::optional<SiteIndex::Nearest> previous = std::exchange(nearest, site_index_.find_nearest(position));
      change_count += previous && previous->index != nearest->index ? 1 : 0;
      queried_position = position;
    }
  }
  return change_count;
}

}  // namespace twinrender
