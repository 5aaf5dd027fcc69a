#include "client/playout/stall_locator.h"

namespace twinrender {
namespace {

/// The filtered position is within this many standard deviations of one sample from the true one.
constexpr double error_deviation_count = 3;
/// A vehicle that brakes or turns adds the distance of this much travel.
constexpr Duration error_travel_time = 500ms;

double get_dot_product(PlanePosition first, PlanePosition second) {
  return first.east_m * second.east_m + first.north_m * second.north_m;
}

double get_error_m(const PositionFilter& filter) {
  return error_deviation_count * filter.get_noise_m() + filter.get_speed() * to_seconds(error_travel_time);
}

}  // namespace

StallLocator::StallLocator(const SiteSelector& selector, TimePoint now, Duration horizon)
    : projection_(selector.get_projection()),
      sites_(selector.get_nearby_sites()),
      start_(selector.get_filter().predict_position(now)),
      end_(selector.get_filter().predict_position(now + horizon)),
      error_m_(get_error_m(selector.get_filter())) {}

CoarsePosition StallLocator::get_position() const {
  return CoarsePosition::from_degrees(projection_.unproject(start_));
}

bool StallLocator::is_near_boundary() const {
  const auto nearest = std::ranges::min_element(
      sites_, {}, [&](const NearbySite& site) { return get_squared_length(site.position - start_); });
  return std::ranges::any_of(sites_, [&](const NearbySite& other) {
    // Both sides are the signed distance from the two sites' bisector times the length of normal.
    const PlanePosition normal = nearest->position - other.position;
    const PlanePosition midpoint = other.position + normal * 0.5;
    return std::min(get_dot_product(start_ - midpoint, normal), get_dot_product(end_ - midpoint, normal)) <
           error_m_ * std::sqrt(get_squared_length(normal));
  });
}

bool StallLocator::is_near_hotspot(const Hotspot& hotspot) const {
  const PlanePosition offset = projection_.project(hotspot.center.to_degrees()) - start_;
  const PlanePosition path = end_ - start_;
  const double squared_length = get_squared_length(path);
  const double fraction = squared_length > 0 ? std::clamp(get_dot_product(offset, path) / squared_length, 0.0, 1.0) : 0;
  return get_distance_m(offset, path * fraction) < hotspot_radius_m + error_m_;
}

}  // namespace twinrender
