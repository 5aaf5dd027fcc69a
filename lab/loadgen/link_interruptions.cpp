#include "loadgen/link_interruptions.h"

#include <algorithm>

#include "loadgen/random_streams.h"

namespace twinrender {
namespace {

/// Returns the latest of the periodic interruptions that starts at or before time.
LinkInterruption get_periodic_interruption(Duration time, double length_ms, double period_s, double phase) {
  const Duration period = from_seconds(period_s);
  const Duration start_time = time - (time + from_seconds(phase * period_s)) % period;
  return {start_time, start_time + from_seconds(length_ms / 1000)};
}

}  // namespace

LinkInterruptions::LinkInterruptions(const Scenario& scenario, std::size_t player_index, const LinkSchedule& schedule)
    : scenario_(scenario),
      has_cell_blackouts_(schedule.is_ever_positive(&LinkParameters::handover_blackout_ms) ||
                          schedule.is_ever_positive(&LinkParameters::handover_blackout_max_ms)) {
  SeededRandom random = create_player_random(scenario, player_index, PlayerRandomStream::interruptions);
  blackout_length_fraction_ = random.draw_uniform();
  blackout_phase_ = random.draw_uniform();
  stall_phase_ = random.draw_uniform();
}

void LinkInterruptions::find_nearest_site(PlanePosition position) {
  const auto project_site = [projection = scenario_.get_projection()](const ScenarioSite& site) {
    return projection.project(site.position);
  };
  const auto get_site_distance_m = [&](const ScenarioSite& site) {
    return get_distance_m(position, project_site(site));
  };
  nearest_site_ = &*std::ranges::min_element(scenario_.sites, {}, get_site_distance_m);
  search_position_ = position;
  search_radius_m_ = std::numeric_limits<double>::infinity();
  for (const ScenarioSite& site : scenario_.sites) {
    if (project_site(site) != project_site(*nearest_site_)) {
      search_radius_m_ =
          std::min(search_radius_m_, (get_site_distance_m(site) - get_site_distance_m(*nearest_site_)) / 2);
    }
  }
}

void LinkInterruptions::update_position(Duration time, PlanePosition position) {
  if (has_cell_blackouts_ && get_distance_m(position, search_position_) >= search_radius_m_) {
    const ScenarioSite* previous_site = nearest_site_;
    find_nearest_site(position);
    if (previous_site != nullptr && previous_site != nearest_site_) {
      site_change_time_ = time;
    }
  }
  const PlanePosition previous_position = std::exchange(position_, position).value_or(position);
  for (const BlackoutZone& zone : scenario_.blackout_zones) {
    if (get_distance_m(position, zone.center) <= zone.radius_m &&
        get_distance_m(previous_position, zone.center) > zone.radius_m) {
      zone_blackout_ = {time, time + from_seconds(zone.blackout_ms / 1000)};
    }
  }
}

bool LinkInterruptions::detect_blackout(Duration time, const LinkParameters& parameters) {
  std::array<std::optional<LinkInterruption>, 3> candidates{zone_blackout_};
  if (site_change_time_) {
    const double length_ms = parameters.handover_blackout_ms +
                             blackout_length_fraction_ *
                                 std::max(parameters.handover_blackout_max_ms - parameters.handover_blackout_ms, 0.0);
    candidates[1] = {*site_change_time_, *site_change_time_ + from_seconds(length_ms / 1000)};
  }
  if (parameters.blackout_ms > 0) {
    candidates[2] =
        get_periodic_interruption(time, parameters.blackout_ms, parameters.blackout_period_s, blackout_phase_);
  }
  for (const std::optional<LinkInterruption>& blackout : candidates) {
    if (blackout && time >= blackout->start_time && time < blackout->end_time) {
      if (blackouts_.empty() || blackout->start_time > blackouts_.back().start_time) {
        blackouts_.push_back(*blackout);
      }
      return true;
    }
  }
  return false;
}

Duration LinkInterruptions::get_release_time(Duration time, const ActiveLinkSettings& settings) const {
  const Duration release_time = std::max(time, settings.stall_end_time);
  const LinkParameters& parameters = settings.values;
  return parameters.stall_ms > 0
             ? std::max(release_time, get_periodic_interruption(release_time, parameters.stall_ms,
                                                                parameters.stall_period_s, stall_phase_)
                                          .end_time)
             : release_time;
}

}  // namespace twinrender
