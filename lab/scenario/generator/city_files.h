// Reads real site positions and routes. Both functions throw InputError with the file, line and cause.
#pragma once

#include <filesystem>

#include "protocol/site.h"

namespace twinrender {

/// Reads the columns latitude and longitude. The result is not empty.
[[nodiscard]] std::vector<GeoPosition> read_site_positions(const std::filesystem::path& path);

/// Reads the columns route_id, latitude and longitude, and returns each route's vertices in file order.
/// The result is not empty.
[[nodiscard]] std::vector<std::vector<GeoPosition>> read_route_vertices(const std::filesystem::path& path);

}  // namespace twinrender
