#include "scenario/link_schedule.h"

#include <algorithm>
#include <cmath>

namespace twinrender {
namespace {

bool includes_index(const std::optional<std::vector<std::size_t>>& indexes, std::optional<std::size_t> index) {
  return !indexes || (index && std::ranges::binary_search(*indexes, *index));
}

void apply_event(const LinkEvent& event, ActiveLinkSettings& settings) {
  settings.is_site_specific = settings.is_site_specific || event.site_indexes.has_value();
  for (const auto& [member, value] : event.overrides) {
    settings.values.*member = value;
    if (member == &LinkParameters::bandwidth_kbit_per_s) {
      settings.delivery_trace = nullptr;
    }
  }
  if (event.is_stall) {
    Duration& end_time = event.site_indexes ? settings.site_stall_end_time : settings.stall_end_time;
    end_time = std::max(end_time, from_seconds(event.end_s));
  }
  if (event.round_trip_trace) {
    settings.round_trip_trace = event.round_trip_trace.get();
  }
  if (event.delivery_trace) {
    settings.delivery_trace = event.delivery_trace.get();
  }
  if (event.reported_position) {
    settings.reported_position = event.reported_position;
  }
}

}  // namespace

LinkSchedule::LinkSchedule(const Scenario& scenario, std::size_t player_index)
    : defaults_(scenario.link), trace_replaced_keys_(scenario.trace_replaced_keys) {
  for (const std::vector<LinkEvent>* events : {&scenario.link_defaults, &scenario.link_events}) {
    for (const LinkEvent& event : *events) {
      if (includes_index(event.player_indexes, player_index)) {
        events_.push_back(&event);
      }
    }
  }
}

void LinkSchedule::update_active_events(double time_s) {
  active_events_.clear();
  active_end_s_ = std::numeric_limits<double>::infinity();
  active_start_s_ = -active_end_s_;
  for (const LinkEvent* event : events_) {
    if (time_s >= event->start_s && time_s < event->end_s) {
      active_events_.push_back(event);
    }
    for (const double boundary_s : {event->start_s, event->end_s}) {
      if (boundary_s <= time_s) {
        active_start_s_ = std::max(active_start_s_, boundary_s);
      } else {
        active_end_s_ = std::min(active_end_s_, boundary_s);
      }
    }
  }
}

ActiveLinkSettings LinkSchedule::get_settings(double time_s, std::optional<LinkDirection> direction,
                                              std::optional<std::size_t> site_index) {
  if (time_s < active_start_s_ || time_s >= active_end_s_) {
    update_active_events(time_s);
  }
  const auto is_applicable = [&](const LinkEvent* event) {
    return (!event->direction || event->direction == direction) && includes_index(event->site_indexes, site_index);
  };
  ActiveLinkSettings settings{defaults_};
  if (std::ranges::any_of(active_events_,
                          [&](const LinkEvent* event) { return event->round_trip_trace && is_applicable(event); })) {
    for (const auto key : trace_replaced_keys_) {
      settings.values.*key = 0;
    }
  }
  for (const LinkEvent* event : active_events_) {
    if (is_applicable(event)) {
      apply_event(*event, settings);
    }
  }
  return settings;
}

std::set<double> LinkSchedule::list_change_times_s(double LinkParameters::* key) const {
  std::set<double> times_s;
  for (const LinkEvent* event : events_) {
    if (std::isfinite(event->start_s) &&
        std::ranges::any_of(event->overrides, [&](const auto& entry) { return entry.first == key; })) {
      times_s.insert({event->start_s, event->end_s});
    }
  }
  return times_s;
}

bool LinkSchedule::is_ever_positive(double LinkParameters::* key) const {
  return defaults_.*key > 0 || std::ranges::any_of(events_, [&](const LinkEvent* event) {
           return std::ranges::any_of(event->overrides,
                                      [&](const auto& entry) { return entry.first == key && entry.second > 0; });
         });
}

}  // namespace twinrender
