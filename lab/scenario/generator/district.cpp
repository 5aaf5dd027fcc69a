#include "scenario/generator/district.h"

#include <algorithm>
#include <limits>

#include "protocol/errors.h"
#include "scenario/generator/city_files.h"
#include "scenario/site_index.h"

namespace twinrender {
namespace {

constexpr GeoPosition synthetic_city_center{-37.8136, 144.9631};
/// Of several base stations within this distance, only one becomes an edge site, unless the input has too few.
constexpr double site_spacing_min_m = 150;
constexpr double route_length_min_m = 250;
/// Bounds the search for the center.
constexpr std::size_t center_candidate_count_max = 500;

struct CityRoute {
  bool is_railway = false;
  std::vector<GeoPosition> vertices;
};

std::vector<PlanePosition> project_all(const Projection& projection, const std::vector<GeoPosition>& positions) {
  std::vector<PlanePosition> projected(positions.size());
  std::ranges::transform(positions, projected.begin(),
                         [&](GeoPosition position) { return projection.project(position); });
  return projected;
}

/// Returns a point of a sunflower spiral, which covers a disc evenly.
PlanePosition get_spiral_position(double radius_m, std::size_t index) {
  return make_polar_offset(radius_m, index * std::numbers::pi * (3 - std::sqrt(5.0)));
}

/// Returns the candidate with the least total distance to its neighbor_count nearest positions.
GeoPosition find_densest_position(const std::vector<GeoPosition>& candidates, const std::vector<GeoPosition>& positions,
                                  std::size_t neighbor_count) {
  GeoPosition best_position;
  double best_total_m = std::numeric_limits<double>::infinity();
  std::vector<double> distances_m(positions.size());
  const auto neighbors_end = distances_m.begin() + std::min(neighbor_count, positions.size());
  for (std::size_t index = 0; index < candidates.size(); index += 1 + candidates.size() / center_candidate_count_max) {
    const Projection projection(candidates[index]);
    std::ranges::transform(positions, distances_m.begin(),
                           [&](GeoPosition position) { return get_distance_m({}, projection.project(position)); });
    std::ranges::partial_sort(distances_m, neighbors_end);
    if (const double total_m = std::accumulate(distances_m.begin(), neighbors_end, 0.0); total_m < best_total_m) {
      best_total_m = total_m;
      best_position = candidates[index];
    }
  }
  return best_position;
}

/// Sites are about 230 m apart at the center, and 450 m at the edge of a city of 750.
std::vector<PlanePosition> synthesize_sites(std::size_t count, RandomStream& random) {
  std::vector<PlanePosition> sites;
  for (std::size_t index = 0; index < count; ++index) {
    const double radius_m = 130 * std::sqrt(index + 0.5) * (1 + 0.02 * std::sqrt(index));
    sites.push_back(get_spiral_position(radius_m, index) + random.draw_offset(30 + 0.02 * radius_m));
  }
  return sites;
}

/// Returns a line with bends across the disc of radius_m, through the point `through`.
std::vector<PlanePosition> synthesize_route(PlanePosition through, double radius_m, RandomStream& random) {
  const double heading = random.draw_angle();
  std::vector<PlanePosition> vertices{through};
  for (const double direction : {heading, heading + std::numbers::pi}) {
    std::ranges::reverse(vertices);
    while (get_distance_m({}, vertices.back()) < radius_m) {
      vertices.push_back(vertices.back() + make_polar_offset(300, direction + random.draw_uniform(-0.5, 0.5)));
    }
  }
  return vertices;
}

/// Appends candidates to sites until it has site_count, nearest to the center first.
void add_nearest_sites(std::vector<PlanePosition> candidates, std::size_t site_count,
                       std::vector<PlanePosition>& sites) {
  std::ranges::stable_sort(candidates, {}, get_squared_length);
  for (const double spacing_m : {site_spacing_min_m, 1.0}) {
    for (const PlanePosition candidate : candidates) {
      const auto is_too_close = [&](PlanePosition site) { return get_distance_m(site, candidate) < spacing_m; };
      if (sites.size() < site_count && std::ranges::none_of(sites, is_too_close)) {
        sites.push_back(candidate);
      }
    }
  }
}

/// Resamples the polyline, and adds each stretch that is within radius_m of the center and near a site.
void add_covered_routes(const std::vector<PlanePosition>& vertices, bool is_railway, double radius_m,
                        const SiteIndex& site_index, District& district) {
  Route route{is_railway};
  const auto finish_route = [&] {
    if (route.points.size() * route_step_m >= route_length_min_m) {
      district.routes.push_back(route);
    }
    route.points.clear();
  };
  double offset_m = 0;
  for (std::size_t index = 1; index < vertices.size(); ++index) {
    const double length_m = get_distance_m(vertices[index - 1], vertices[index]);
    while (offset_m < length_m) {
      const PlanePosition point = vertices[index - 1] + (vertices[index] - vertices[index - 1]) * (offset_m / length_m);
      if (get_distance_m({}, point) <= radius_m &&
          get_distance_m(point, district.sites[site_index.find_nearest(point).index]) <= coverage_radius_m) {
        route.points.push_back(point);
      } else {
        finish_route();
      }
      offset_m += route_step_m;
    }
    offset_m -= length_m;
  }
  finish_route();
}

std::vector<CityRoute> read_city_routes(const GeneratorOptions& options) {
  std::vector<CityRoute> routes;
  for (const bool is_railway : {false, true}) {
    if (const auto& path = is_railway ? options.train_routes_path : options.tram_routes_path) {
      for (std::vector<GeoPosition>& vertices : read_route_vertices(*path)) {
        routes.push_back({is_railway, std::move(vertices)});
      }
    }
  }
  return routes;
}

GeoPosition select_center(const std::vector<GeoPosition>& sites, const std::vector<CityRoute>& routes,
                          std::size_t site_count) {
  std::vector<GeoPosition> vertices;
  for (const CityRoute& route : routes) {
    vertices.insert(vertices.end(), route.vertices.begin(), route.vertices.end());
  }
  if (sites.empty() && vertices.empty()) {
    return synthetic_city_center;
  }
  return find_densest_position(vertices.empty() ? sites : vertices, sites.empty() ? vertices : sites, site_count);
}

}  // namespace

std::size_t District::find_neighbor(std::size_t site_index) const {
  std::size_t nearest_index = 0;
  double nearest_squared_distance = std::numeric_limits<double>::infinity();
  for (std::size_t index = 0; index < sites.size(); ++index) {
    const double squared_distance = get_squared_length(sites[index] - sites[site_index]);
    if (squared_distance < nearest_squared_distance && index != site_index) {
      nearest_squared_distance = squared_distance;
      nearest_index = index;
    }
  }
  return nearest_index;
}

District select_district(const GeneratorOptions& options, std::size_t site_count, std::size_t venue_site_count,
                         RandomStream& random) {
  const auto city_sites = options.sites_path ? read_site_positions(*options.sites_path) : std::vector<GeoPosition>{};
  const std::vector<CityRoute> city_routes = read_city_routes(options);
  District district{.center = select_center(city_sites, city_routes, site_count)};
  const Projection projection(district.center);

  for (std::size_t index = 0; index < venue_site_count; ++index) {
    district.sites.push_back(get_spiral_position(venue_radius_m * std::sqrt((index + 0.5) / venue_site_count), index));
  }
  add_nearest_sites(city_sites.empty() ? synthesize_sites(2 * site_count, random) : project_all(projection, city_sites),
                    site_count, district.sites);
  // The default site count yields to a small input file. An explicit one does not.
  if (const std::size_t count_min = options.site_count.value_or(2); district.sites.size() < count_min) {
    throw InputError(fmt::format("{}: the table has {} distinct sites; the scenario needs {}",
                                 options.sites_path.value_or("").string(), district.sites.size(), count_min));
  }

  const double radius_m = get_distance_m({}, std::ranges::max(district.sites, {}, get_squared_length)) + 100;
  const SiteIndex site_index(district.sites);
  for (const CityRoute& route : city_routes) {
    add_covered_routes(project_all(projection, route.vertices), route.is_railway, radius_m, site_index, district);
  }
  const auto synthetic_route_count = city_routes.empty() ? 2 + std::lround(std::sqrt(district.sites.size())) : 0;
  for (int index = 0; index < synthetic_route_count; ++index) {
    const PlanePosition through =
        index < 2 ? PlanePosition{} : district.sites[random.draw_index(district.sites.size())];
    add_covered_routes(synthesize_route(through, radius_m, random), index % 6 == 5, radius_m, site_index, district);
  }
  if (district.routes.empty()) {
    throw InputError(fmt::format("{}: no route runs for {} m within {} m of the selected sites",
                                 options.tram_routes_path.value_or(options.train_routes_path.value_or("")).string(),
                                 route_length_min_m, coverage_radius_m));
  }
  return district;
}

}  // namespace twinrender
