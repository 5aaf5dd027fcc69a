#pragma once

#include "scenario/generator/district.h"

namespace twinrender {

/// Waypoints in the district's plane, in time order. The position is constant before the first and after the last.
using Track = std::vector<Waypoint>;

/// Returns a track from 0 to at least duration_s of a pedestrian who strolls and pauses within radius_m of home.
[[nodiscard]] Track generate_walk(PlanePosition home, double radius_m, double duration_s, RandomStream& random);

/// Returns a track from 0 to duration_s of a tram or train that is at a stop at route.points[stop_index] at
/// stop_time_s. It accelerates, cruises, brakes and dwells, and reverses at the ends of the route.
[[nodiscard]] Track generate_ride(const Route& route, std::size_t stop_index, double stop_time_s, double duration_s,
                                  RandomStream& random);

[[nodiscard]] Track translate_track(Track track, PlanePosition offset);

}  // namespace twinrender
