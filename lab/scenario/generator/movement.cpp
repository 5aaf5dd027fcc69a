#include "scenario/generator/movement.h"

#include <algorithm>

namespace twinrender {
namespace {

struct Range {
  double minimum;
  double maximum;

  double draw(RandomStream& random) const { return random.draw_uniform(minimum, maximum); }
};

struct VehicleProfile {
  Range cruise_speed;   ///< In m/s.
  double acceleration;  ///< In m/s².
  Range stop_spacing_m;
  Range dwell_s;
};

constexpr VehicleProfile tram_profile{{9, 14}, 1.2, {250, 500}, {10, 20}};
constexpr VehicleProfile train_profile{{18, 28}, 0.9, {1000, 2000}, {20, 35}};
constexpr Range walking_speed{0.9, 1.7};
constexpr double track_error_max_m = 2;

PlanePosition get_route_position(const Route& route, double offset_m) {
  const double steps = std::max(offset_m / route_step_m, 0.0);
  const std::size_t index = std::min(static_cast<std::size_t>(steps), route.points.size() - 2);
  return route.points[index] + (route.points[index + 1] - route.points[index]) * (steps - index);
}

/// Returns one position per second, for at least second_count seconds, from the middle of a stop at offset_m.
std::vector<PlanePosition> drive_route(const Route& route, double offset_m, double direction, std::size_t second_count,
                                       RandomStream& random) {
  const VehicleProfile& profile = route.is_railway ? train_profile : tram_profile;
  const double route_length_m = (route.points.size() - 1) * route_step_m;
  std::vector positions(std::lround(profile.dwell_s.draw(random) / 2), get_route_position(route, offset_m));
  while (positions.size() <= second_count) {
    const auto get_remaining_m = [&] { return direction > 0 ? route_length_m - offset_m : offset_m; };
    if (get_remaining_m() < 100) {
      direction = -direction;
    }
    const double leg_m = std::min(profile.stop_spacing_m.draw(random), get_remaining_m());
    const double speed = std::min(profile.cruise_speed.draw(random), std::sqrt(leg_m * profile.acceleration));
    const double ramp_s = speed / profile.acceleration;
    const double leg_s = leg_m / speed + ramp_s;
    const auto get_ramp_m = [&](double time_s) {
      return profile.acceleration * std::pow(std::max(time_s, 0.0), 2) / 2;
    };
    const int sample_count = static_cast<int>(leg_s + profile.dwell_s.draw(random));
    for (int second = 1; second <= sample_count; ++second) {
      const double time_s = std::min<double>(second, leg_s);
      const double travelled_m = get_ramp_m(time_s) - get_ramp_m(time_s - ramp_s) - get_ramp_m(time_s - leg_s + ramp_s);
      positions.push_back(get_route_position(route, offset_m + direction * travelled_m));
    }
    offset_m += direction * leg_m;
  }
  return positions;
}

/// Drops the waypoints that linear interpolation reproduces within track_error_max_m.
Track simplify_track(const Track& track) {
  Track simplified{track.front()};
  auto start = track.begin();
  for (auto end = std::next(start); end != track.end(); ++end) {
    const bool is_accurate = std::all_of(std::next(start), end, [&](const Waypoint& waypoint) {
      return get_distance_m(waypoint.position, interpolate_position(*start, *end, waypoint.time_s)) <=
             track_error_max_m;
    });
    if (!is_accurate) {
      start = std::prev(end);
      simplified.push_back(*start);
    }
  }
  simplified.push_back(track.back());
  return simplified;
}

}  // namespace

Track generate_walk(PlanePosition home, double radius_m, double duration_s, RandomStream& random) {
  const double speed = walking_speed.draw(random);
  Track track{{0, home + random.draw_offset(radius_m)}};
  while (track.back().time_s < duration_s) {
    const Waypoint last = track.back();
    if (random.draw_chance(0.3)) {
      track.push_back({last.time_s + random.draw_uniform(10, 60), last.position});
    } else {
      const PlanePosition goal = home + random.draw_offset(radius_m);
      track.push_back({last.time_s + std::max(get_distance_m(last.position, goal) / speed, 1.0), goal});
    }
  }
  return track;
}

Track generate_ride(const Route& route, std::size_t stop_index, double stop_time_s, double duration_s,
                    RandomStream& random) {
  // The past is a drive in the opposite direction, played backwards.
  const double direction = random.draw_chance(0.5) ? 1 : -1;
  const auto first_second = static_cast<int>(std::floor(-stop_time_s));
  const auto last_second = static_cast<int>(std::ceil(duration_s - stop_time_s));
  const auto past = drive_route(route, stop_index * route_step_m, -direction, std::max(-first_second, 0), random);
  const auto future = drive_route(route, stop_index * route_step_m, direction, std::max(last_second, 0), random);
  Track track;
  for (int second = first_second; second <= last_second; ++second) {
    track.push_back({stop_time_s + second, second < 0 ? past[-second] : future[second]});
  }
  return simplify_track(track);
}

Track translate_track(Track track, PlanePosition offset) {
  for (Waypoint& waypoint : track) {
    waypoint.position = waypoint.position + offset;
  }
  return track;
}

}  // namespace twinrender
