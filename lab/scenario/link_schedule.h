#pragma once

#include <set>

#include "scenario/scenario.h"

namespace twinrender {

/// The settings of one player's link at one time.
struct ActiveLinkSettings {
  LinkParameters values;
  bool is_site_specific = false;
  Duration stall_end_time = Duration::min();
  /// Of a stall of only some sites, which holds their datagrams outside the queue that all sites share.
  Duration site_stall_end_time = Duration::min();
  const RoundTripTrace* round_trip_trace = nullptr;
  const DeliveryTrace* delivery_trace = nullptr;
  std::optional<GeoPosition> reported_position;
};

/// Applies a scenario's link_defaults and link_events to one player.
class LinkSchedule {
 public:
  /// scenario must outlive the schedule.
  LinkSchedule(const Scenario& scenario, std::size_t player_index);

  /// An absent direction or site_index leaves out the events that name one.
  [[nodiscard]] ActiveLinkSettings get_settings(Duration time, std::optional<LinkDirection> direction,
                                                std::optional<std::size_t> site_index) {
    return get_settings(to_seconds(time), direction, site_index);
  }
  [[nodiscard]] ActiveLinkSettings get_settings(double time_s, std::optional<LinkDirection> direction,
                                                std::optional<std::size_t> site_index);
  /// Returns the start and end of each of the scenario's link_events that sets key for the player.
  [[nodiscard]] std::set<double> list_change_times_s(double LinkParameters::* key) const;
  /// Returns whether key is above 0 at any time.
  [[nodiscard]] bool is_ever_positive(double LinkParameters::* key) const;

 private:
  void update_active_events(double time_s);

  const LinkParameters& defaults_;
  const std::vector<double LinkParameters::*>& trace_replaced_keys_;
  std::vector<const LinkEvent*> events_;
  /// The events in effect from active_start_s_ until before active_end_s_.
  std::vector<const LinkEvent*> active_events_;
  double active_start_s_ = 0;
  double active_end_s_ = 0;
};

}  // namespace twinrender
