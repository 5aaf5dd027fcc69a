// Reads the CSV tables of a scenario. Every function throws InputError with the file, line and cause.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "scenario/csv_reader.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Maps an identifier to its index in Scenario::sites or Scenario::players.
using IdentifierIndex = absl::flat_hash_map<std::string, std::size_t>;

/// Checks the distinct identifiers of one column.
class IdentifierChecker {
 public:
  IdentifierChecker(const CsvReader& reader, std::string_view column_name)
      : reader_(reader), column_name_(column_name) {}

  /// Throws InputError if id is malformed, or differs from an earlier one only in the spaces around it.
  void check_identifier(const std::string& id);

 private:
  const CsvReader& reader_;
  std::string_view column_name_;
  absl::flat_hash_map<std::string, std::string> ids_by_trimmed_id_;
};

/// The latitude and longitude columns of a table, also under the names of OpenCelliD and GTFS.
class PositionColumns {
 public:
  explicit PositionColumns(const CsvReader& reader)
      : reader_(reader),
        latitude_(reader.get_column({"latitude", "lat", "stop_lat", "shape_pt_lat"})),
        longitude_(reader.get_column({"longitude", "lon", "lng", "stop_lon", "shape_pt_lon"})) {}

  /// Returns the position in the reader's current row.
  [[nodiscard]] GeoPosition get_position() const {
    return {reader_.get_number(latitude_, -90.0, 90.0), reader_.get_number(longitude_, -180.0, 180.0)};
  }
  /// Returns whether the current row has at least one of the two.
  [[nodiscard]] bool has_position() const {
    return reader_.find_number<double>(latitude_) || reader_.find_number<double>(longitude_);
  }

 private:
  const CsvReader& reader_;
  std::size_t latitude_;
  std::size_t longitude_;
};

/// Fills scenario.sites.
IdentifierIndex read_sites(const std::filesystem::path& path, Scenario& scenario);
/// Fills scenario.players, in order of first appearance. It needs scenario.sites for the projection.
IdentifierIndex read_waypoints(const std::filesystem::path& path, Scenario& scenario);
void read_taps(const std::filesystem::path& path, const IdentifierIndex& player_indexes, Scenario& scenario);

}  // namespace twinrender
