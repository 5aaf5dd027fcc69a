#include "scenario/generator/city_files.h"

#include <fmt/format.h>

#include "scenario/scenario_tables.h"

namespace twinrender {
namespace {

constexpr std::uintmax_t city_file_size_max = 4U << 20U;
/// These catch a mistyped coordinate, and bound the memory of the resampled routes.
constexpr double segment_length_max_m = 50'000;
constexpr double total_route_length_max_m = 20'000'000;

}  // namespace

std::vector<GeoPosition> read_site_positions(const std::filesystem::path& path) {
  CsvReader reader(path, city_file_size_max);
  const PositionColumns position_columns(reader);
  std::vector<GeoPosition> positions;
  while (reader.read_row()) {
    positions.push_back(position_columns.get_position());
  }
  if (positions.empty()) {
    reader.throw_error("the table has no sites");
  }
  return positions;
}

std::vector<std::vector<GeoPosition>> read_route_vertices(const std::filesystem::path& path) {
  CsvReader reader(path, city_file_size_max);
  const std::size_t id_column = reader.get_column("route_id");
  const PositionColumns position_columns(reader);
  IdentifierIndex route_indexes;
  std::vector<std::vector<GeoPosition>> routes;
  double total_length_m = 0;
  while (reader.read_row()) {
    const GeoPosition position = position_columns.get_position();
    const auto [entry, is_new] = route_indexes.try_emplace(std::string(reader.get_text(id_column)), routes.size());
    if (is_new) {
      routes.push_back({position});
      continue;
    }
    std::vector<GeoPosition>& vertices = routes[entry->second];
    const double length_m = get_distance_m({}, Projection(vertices.back()).project(position));
    total_length_m += length_m;
    if (length_m > segment_length_max_m) {
      reader.throw_error(fmt::format("the point is {:.0f} m from the previous one of route_id {:?}; the limit is {} m",
                                     length_m, entry->first, segment_length_max_m));
    }
    if (total_length_m > total_route_length_max_m) {
      reader.throw_error(fmt::format("the routes exceed the total length limit of {} m", total_route_length_max_m));
    }
    vertices.push_back(position);
  }
  if (total_length_m == 0) {
    reader.throw_error("the table has no route with two distinct points");
  }
  return routes;
}

}  // namespace twinrender
