#include "scenario/link_reader.h"

#include <fmt/core.h>

#include <algorithm>

#include "scenario/link_keys.h"

namespace twinrender {
namespace {

template <typename Trace>
std::shared_ptr<const Trace> find_trace(TomlReader& reader, std::string_view key,
                                        std::map<std::filesystem::path, std::shared_ptr<const Trace>>& traces) {
  const std::optional<std::filesystem::path> path = find_file_path(reader, key);
  if (path && !traces.contains(*path)) {
    traces.emplace(*path, std::make_shared<const Trace>(*path));
  }
  return path ? traces.at(*path) : nullptr;
}

void read_values(TomlReader& reader, std::span<const LinkKey> keys, LinkEvent& event) {
  for (const LinkKey& key : keys) {
    if (const std::optional<double> value = reader.find_real(key.name, key.minimum, key.maximum)) {
      if ((event.direction || event.site_indexes) && key.name.starts_with("position_")) {
        reader.throw_error(key.name, fmt::format("{} cannot be set for one direction or site", key.name));
      }
      event.overrides.emplace_back(key.member, *value);
    }
  }
}

/// A recorded round trip already includes every delay and the retransmissions of the radio. Returns the keys for those
/// that event does not set.
std::vector<double LinkParameters::*> list_trace_replaced_keys(const LinkEvent& event) {
  std::vector keys{&LinkParameters::base_delay_ms, &LinkParameters::delay_per_km_ms, &LinkParameters::jitter_ms,
                   &LinkParameters::loss_percent};
  for (const auto& [key, value] : event.overrides) {
    std::erase(keys, key);
  }
  return keys;
}

}  // namespace

std::optional<std::filesystem::path> find_file_path(TomlReader& reader, std::string_view key) {
  std::optional<std::filesystem::path> path = reader.find_path(key);
  if (std::error_code error; path && !std::filesystem::is_regular_file(*path, error)) {
    reader.throw_error(
        key, fmt::format("cannot read {} {}: {}", key, path->string(), error ? error.message() : "not a regular file"));
  }
  return path;
}

void LinkReader::read_settings(TomlReader& reader, LinkEvent& event) {
  read_values(reader, link_keys, event);
  read_values(reader, further_link_keys, event);
  event.delivery_trace = find_trace(reader, "mahimahi_file", delivery_traces_);
  event.round_trip_trace = find_trace(reader, "round_trip_file", round_trip_traces_);
}

void LinkReader::read_defaults(TomlReader& reader, Scenario& scenario) {
  constexpr double unlimited_s = std::numeric_limits<double>::infinity();
  LinkEvent both_directions{.start_s = -unlimited_s, .end_s = unlimited_s};
  read_settings(reader, both_directions);
  scenario.trace_replaced_keys = list_trace_replaced_keys(both_directions);
  for (const auto& [member, value] : std::exchange(both_directions.overrides, {})) {
    scenario.link.*member = value;
  }
  if (both_directions.round_trip_trace || both_directions.delivery_trace) {
    scenario.link_defaults.push_back(both_directions);
  }
  for (const LinkDirection direction : {LinkDirection::uplink, LinkDirection::downlink}) {
    reader.read_table(get_enum_name(link_direction_names, direction), [&](TomlReader& table) {
      read_settings(table, scenario.link_defaults.emplace_back(
                               LinkEvent{.start_s = -unlimited_s, .end_s = unlimited_s, .direction = direction}));
    });
  }
}

void LinkReader::read_event(TomlReader& reader, LinkEvent& event) {
  event.direction = reader.find_enum<LinkDirection>("direction", link_direction_names);
  event.is_stall = reader.find_boolean("stall").value_or(false);
  read_settings(reader, event);
  if (reader.find_real("reported_latitude", -90, 90) || reader.find_real("reported_longitude", -180, 180)) {
    event.reported_position = {reader.get_real("reported_latitude", -90, 90),
                               reader.get_real("reported_longitude", -180, 180)};
    if (event.direction || event.site_indexes) {
      reader.throw_error("reported_latitude", "a reported position cannot be set for one direction or site");
    }
  }
}

}  // namespace twinrender
