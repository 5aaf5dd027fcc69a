#pragma once

#include <map>

#include "config/toml_reader.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Returns the path that key names, if key is present. Throws InputError unless it is a regular file.
[[nodiscard]] std::optional<std::filesystem::path> find_file_path(TomlReader& reader, std::string_view key);

/// Reads the link tables of one scenario, and each trace file once. Throws InputError with the file, line and cause.
class LinkReader {
 public:
  /// Reads [link], [link.uplink] and [link.downlink] into scenario.link and scenario.link_defaults.
  void read_defaults(TomlReader& reader, Scenario& scenario);
  /// Reads everything of a [[link_events]] table but its times, players and sites.
  void read_event(TomlReader& reader, LinkEvent& event);

 private:
  void read_settings(TomlReader& reader, LinkEvent& event);

  std::map<std::filesystem::path, std::shared_ptr<const RoundTripTrace>> round_trip_traces_;
  std::map<std::filesystem::path, std::shared_ptr<const DeliveryTrace>> delivery_traces_;
};

}  // namespace twinrender
