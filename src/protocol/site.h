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
  static constexpr std::size_t fixed_field_count = 2;
};

/// Returns false for NaN too.
inline bool is_valid_position(GeoPosition position) {
  return std::abs(position.latitude) <= 90 && std::abs(position.longitude) <= 180;
}

struct PlanePosition {
  double east_m = 0;
  double north_m = 0;

  bool operator==(const PlanePosition&) const = default;
};

inline PlanePosition operator+(PlanePosition first, PlanePosition second) {
  return {first.east_m + second.east_m, first.north_m + second.north_m};
}
inline PlanePosition operator-(PlanePosition first, PlanePosition second) {
  return {first.east_m - second.east_m, first.north_m - second.north_m};
}
inline PlanePosition operator*(PlanePosition position, double factor) {
  return {position.east_m * factor, position.north_m * factor};
}
inline double get_squared_length(PlanePosition offset) {
  return offset.east_m * offset.east_m + offset.north_m * offset.north_m;
}

inline double get_distance_m(PlanePosition first, PlanePosition second) {
  return std::sqrt(get_squared_length(first - second));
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
  static constexpr std::size_t fixed_field_count = 3;
};

using SiteList = std::vector<SiteDescriptor>;

}  // namespace twinrender
