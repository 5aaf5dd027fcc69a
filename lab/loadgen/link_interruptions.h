#pragma once

#include "scenario/link_schedule.h"

namespace twinrender {

/// In scenario time.
struct LinkInterruption {
  Duration start_time;
  Duration end_time;
};

/// The blackouts and stalls of one player's link.
class LinkInterruptions {
 public:
  /// scenario must outlive the object.
  LinkInterruptions(const Scenario& scenario, std::size_t player_index, const LinkSchedule& schedule);

  /// Detects cell boundaries and blackout zones.
  void update_position(Duration time, PlanePosition position);
  /// Returns whether a blackout drops a datagram that is sent at time, and adds a new one to get_blackouts().
  [[nodiscard]] bool detect_blackout(Duration time, const LinkParameters& parameters);
  /// Returns when a datagram that is sent at time has passed any stall.
  [[nodiscard]] Duration get_release_time(Duration time, const ActiveLinkSettings& settings) const;
  /// Returns the blackouts that have dropped a datagram, in time order.
  [[nodiscard]] const std::vector<LinkInterruption>& get_blackouts() const { return blackouts_; }

 private:
  void find_nearest_site(PlanePosition position);

  const Scenario& scenario_;
  bool has_cell_blackouts_;
  // The player's own draws, from 0 to 1.
  double blackout_length_fraction_ = 0;
  double blackout_phase_ = 0;
  double stall_phase_ = 0;

  const ScenarioSite* nearest_site_ = nullptr;
  /// That site is the nearest within this circle.
  PlanePosition search_position_;
  double search_radius_m_ = 0;
  std::optional<Duration> site_change_time_;
  std::optional<PlanePosition> position_;
  std::optional<LinkInterruption> zone_blackout_;
  std::vector<LinkInterruption> blackouts_;
};

}  // namespace twinrender
