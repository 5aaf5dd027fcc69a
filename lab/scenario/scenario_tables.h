// Reads the CSV tables of a scenario. Every function throws InputError with the file, line and cause.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "scenario/csv_reader.h"
#include "scenario/scenario.h"

namespace twinrender {

/// Maps an identifier to its index in Scenario::sites or Scenario::players.
using IdentifierIndex = absl::flat_hash_map<std::string, std::size_t>;

/// The latitude and longitude columns of a table.
class PositionColumns {
 public:
  explicit PositionColumns(const CsvReader& reader)
      : reader_(reader), latitude_(reader.get_column("latitude")), longitude_(reader.get_column("longitude")) {}

  /// Returns the position in the reader's current row.
  [[nodiscard]] GeoPosition get_position() const {
    return {reader_.get_number(latitude_, -90.0, 90.0), reader_.get_number(longitude_, -180.0, 180.0)};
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
