#pragma once

#include <map>

#include "protocol/site.h"
#include "protocol/time.h"
#include "twinrender/types.h"

namespace twinrender {

/// A ride from site to site at the speed of a train, with the head turning toward the direction of travel.
class DemoRoute {
 public:
  DemoRoute(GeoPosition origin, GeoPosition start)
      : projection_(origin), position_(projection_.project(start)), target_(position_) {}

  /// Rides on for duration. At a site, it turns toward the least visited of the nearest other sites.
  void advance_ride(Duration duration, const SiteList& sites);

  [[nodiscard]] PlanePosition get_position() const { return position_; }
  [[nodiscard]] GeoPosition get_geo_position() const { return projection_.unproject(position_); }
  /// In meters per second.
  [[nodiscard]] PlanePosition get_velocity() const { return velocity_; }
  [[nodiscard]] ViewPose get_pose() const;

 private:
  void choose_target(const SiteList& sites);

  Projection projection_;
  PlanePosition position_;
  PlanePosition target_;
  PlanePosition velocity_;
  double yaw_turns_ = 0;
  std::map<std::string, int> visit_counts_;
};

}  // namespace twinrender
