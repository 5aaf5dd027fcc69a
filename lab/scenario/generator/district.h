#pragma once

#include "scenario/generator/generator.h"
#include "scenario/generator/random_stream.h"

namespace twinrender {

/// The distance between consecutive points of a Route.
inline constexpr double route_step_m = 10;

struct Route {
  bool is_railway = false;
  std::vector<PlanePosition> points;  ///< At least two.
};

/// A compact part of a city.
struct District {
  /// The origin of the plane. It is on a route.
  GeoPosition center;
  /// At least two: the venue's, then the others, nearest to the center first.
  std::vector<PlanePosition> sites;
  /// The stretches of the city's routes that the sites cover. Not empty.
  std::vector<Route> routes;

  /// Returns the index of the nearest other site.
  [[nodiscard]] std::size_t find_neighbor(std::size_t site_index) const;
};

/// A route is used where it is this close to a site.
inline constexpr double coverage_radius_m = 700;
/// A venue is the disc of this radius around the center.
inline constexpr double venue_radius_m = 150;

/// Selects site_count sites where the city is densest along its routes. venue_site_count of them are added sites that
/// share the venue evenly. What options has no file for is synthetic.
[[nodiscard]] District select_district(const GeneratorOptions& options, std::size_t site_count,
                                       std::size_t venue_site_count, RandomStream& random);

}  // namespace twinrender
