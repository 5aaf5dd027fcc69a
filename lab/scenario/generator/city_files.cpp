#include "scenario/generator/city_files.h"

#include <fmt/format.h>

#include <algorithm>

#include "scenario/scenario_tables.h"

namespace twinrender {
namespace {

constexpr std::uintmax_t city_file_size_max = 256U << 20U;
/// These catch a mistyped coordinate, and bound the memory of the resampled routes.
constexpr double segment_length_max_m = 50'000;
constexpr double total_route_length_max_m = 200'000'000;

struct RouteRow {
  GeoPosition position;
  std::uint64_t sequence = 0;
  std::size_t line_number = 0;
};

struct RouteRows {
  std::string id;
  std::vector<RouteRow> rows;
};

/// GTFS orders a shape's points by shape_pt_sequence, whatever the order of the rows.
std::vector<RouteRows> read_route_rows(CsvReader& reader) {
  const std::size_t id_column = reader.get_column({"shape_id", "route_id"});
  const std::optional<std::size_t> sequence_column = reader.find_column("shape_pt_sequence");
  const PositionColumns position_columns(reader);
  IdentifierChecker id_checker(reader, "the route's id");
  IdentifierIndex route_indexes;
  std::vector<RouteRows> routes;
  while (reader.read_row()) {
    const auto [entry, is_new] = route_indexes.try_emplace(std::string(reader.get_text(id_column)), routes.size());
    if (is_new) {
      id_checker.check_identifier(entry->first);
      routes.push_back({entry->first});
    }
    routes[entry->second].rows.push_back({position_columns.get_position(),
                                          sequence_column ? reader.get_number<std::uint64_t>(*sequence_column) : 0,
                                          reader.get_line_number()});
  }
  return routes;
}

}  // namespace

std::vector<GeoPosition> read_site_positions(const std::filesystem::path& path) {
  CsvReader reader(path, city_file_size_max);
  // OpenCelliD's exports by country have no header row.
  reader.set_default_header({"radio", "mcc", "net", "area", "cell", "unit", "lon", "lat", "range", "samples",
                             "changeable", "created", "updated", "averagesignal"});
  const PositionColumns position_columns(reader);
  const std::optional<std::size_t> location_type_column = reader.find_column("location_type");
  std::vector<GeoPosition> positions;
  while (reader.read_row()) {
    // GTFS gives no position to some locations inside a station.
    if (!location_type_column || position_columns.has_position()) {
      positions.push_back(position_columns.get_position());
    }
  }
  if (positions.empty()) {
    reader.throw_error("the table has no sites");
  }
  return positions;
}

std::vector<std::vector<GeoPosition>> read_route_vertices(const std::filesystem::path& path) {
  CsvReader reader(path, city_file_size_max);
  std::vector<std::vector<GeoPosition>> routes;
  double total_length_m = 0;
  for (RouteRows& route : read_route_rows(reader)) {
    std::ranges::stable_sort(route.rows, {}, &RouteRow::sequence);
    std::vector<GeoPosition>& vertices = routes.emplace_back();
    for (const RouteRow& row : route.rows) {
      const double length_m =
          vertices.empty() ? 0 : get_distance_m({}, Projection(vertices.back()).project(row.position));
      total_length_m += length_m;
      if (length_m > segment_length_max_m) {
        reader.throw_error_at(
            row.line_number, fmt::format("the point is {:.0f} m from the previous one of route {:?}; the limit is {} m",
                                         length_m, route.id, segment_length_max_m));
      }
      if (total_length_m > total_route_length_max_m) {
        reader.throw_error_at(
            row.line_number, fmt::format("the routes exceed the total length limit of {} m", total_route_length_max_m));
      }
      vertices.push_back(row.position);
    }
  }
  if (total_length_m == 0) {
    reader.throw_error("the table has no route with two distinct points");
  }
  return routes;
}

}  // namespace twinrender
