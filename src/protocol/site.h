#pragma once

#include <cmath>
#include <numbers>
#include <string>
#include <vector>

#include "protocol/address.h"

namespace twinrender {

/// Degrees.
struct GeoPosition {
  double latitude = 0;
  double longitude = 0;

  bool operator==(const GeoPosition&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.latitude, self.longitude); }
};

struct PlanePosition {
  double east_m = 0;
  double north_m = 0;
};

inline double get_distance_m(PlanePosition first, PlanePosition second) {
  const double east_m = first.east_m - second.east_m;
  const double north_m = first.north_m - second.north_m;
  return std::sqrt(east_m * east_m + north_m * north_m);
}

/// Equirectangular projection around an origin, accurate over one city.
class Projection {
 public:
  explicit Projection(GeoPosition origin)
      : origin_(origin), east_scale_(meters_per_degree * std::cos(origin.latitude * std::numbers::pi / 180)) {}

  [[nodiscard]] PlanePosition project(GeoPosition position) const {
    return {std::remainder(position.longitude - origin_.longitude, 360) * east_scale_,
            (position.latitude - origin_.latitude) * meters_per_degree};
  }
  [[nodiscard]] GeoPosition unproject(PlanePosition position) const {
    return {origin_.latitude + position.north_m / meters_per_degree,
            std::remainder(origin_.longitude + position.east_m / east_scale_, 360)};
  }

 private:
  static constexpr double meters_per_degree = 111'195;
  GeoPosition origin_;
  double east_scale_;
};

inline constexpr std::size_t site_id_size_max = 128;

struct SiteDescriptor {
  std::string id;
  GeoPosition position;
  Address address;  ///< The advertised UDP address.

  bool operator==(const SiteDescriptor&) const = default;
  static void visit_fields(auto& self, auto& visit) { visit(self.id, self.position, self.address); }
};

using SiteList = std::vector<SiteDescriptor>;

}  // namespace twinrender
