#include "scenario/generator/rush_hour.h"

#include <algorithm>

#include "client/sites/site_selector.h"
#include "scenario/site_index.h"
#include "scenario/site_load.h"

namespace twinrender {
namespace {

constexpr double rider_share_min = 0.3;
constexpr double rider_share_planned = 0.5;
constexpr double rider_share_max = 0.8;
constexpr double vehicle_radius_m = 6;
/// While handovers are below the plan, a vehicle is the busiest of this many random ones.
constexpr int ride_candidate_count_max = 6;
/// Without churn, this share of the players joins late, and as many leave early.
constexpr double late_join_share = 0.02;
constexpr double session_length_min_s = 4;

struct Stop {
  const Route* route = nullptr;
  std::size_t point_index = 0;
};

struct Ride {
  Track track;
  double handovers_per_s = 0;  ///< Of one rider.
};

class TrafficGenerator {
 public:
  TrafficGenerator(ScenarioBuilder& builder, const RushHourOptions& options)
      : builder_(builder),
        options_(options),
        district_(builder.get_district()),
        random_(builder.get_random()),
        duration_s_(builder.get_duration_s()),
        sites_(list_sites(builder.get_scenario())),
        site_index_(district_.sites),
        stops_by_site_(district_.sites.size()) {
    for (const Route& route : district_.routes) {
      for (std::size_t index = 0; index < route.points.size(); ++index) {
        stops_by_site_[site_index_.find_nearest(route.points[index]).index].push_back({&route, index});
        const auto get_center_distance_m = [](Stop stop) {
          return get_distance_m({}, stop.route->points[stop.point_index]);
        };
        if (!center_stop_.route || get_center_distance_m({&route, index}) < get_center_distance_m(center_stop_)) {
          center_stop_ = {&route, index};
        }
      }
    }
    std::erase_if(stops_by_site_, [](const std::vector<Stop>& stops) { return stops.empty(); });
  }

  /// Returns the number of riders.
  std::size_t add_riders() {
    const auto player_count = static_cast<double>(options_.player_count);
    const auto rider_count_max = static_cast<std::size_t>(rider_share_max * player_count);
    const std::size_t crossing_count = options_.has_center_crossings ? 2 + std::lround(duration_s_ / 30) : 0;
    std::size_t rider_count = 0;
    double handovers_per_s = 0;
    for (std::size_t vehicle_index = 0;
         rider_count < rider_count_max &&
         (rider_count < rider_share_min * player_count || handovers_per_s < options_.handovers_per_s);
         ++vehicle_index) {
      const double seat_count = std::min(random_.draw_uniform(24, 60), std::max(player_count / 12, 1.0));
      const std::size_t group_size = std::min<std::size_t>(std::lround(seat_count), rider_count_max - rider_count);
      rider_count += group_size;
      const double planned_handovers_per_s =
          options_.handovers_per_s * rider_count / (rider_share_planned * player_count);
      const Ride ride =
          vehicle_index < crossing_count
              ? generate_ride_through(center_stop_, duration_s_ * (0.25 + 0.5 * (vehicle_index + 0.5) / crossing_count))
              : select_ride((planned_handovers_per_s - handovers_per_s) / group_size);
      handovers_per_s += ride.handovers_per_s * group_size;
      for (std::size_t index = 0; index < group_size; ++index) {
        add_sessions("rider", translate_track(ride.track, random_.draw_offset(vehicle_radius_m)));
      }
    }
    return rider_count;
  }

  void add_walkers(std::size_t walker_count) {
    std::vector<double> weights;
    std::vector<double> radii_m;
    for (std::size_t index = 0; index < district_.sites.size(); ++index) {
      const bool is_hotspot = index % 10 == 3;
      weights.push_back(is_hotspot ? random_.draw_uniform(6, 12) : random_.draw_uniform(0.5, 1.5));
      const double spacing_m = get_distance_m(district_.sites[index], district_.sites[district_.find_neighbor(index)]);
      radii_m.push_back(std::clamp(0.7 * spacing_m, 60.0, 400.0));
    }
    std::discrete_distribution<std::size_t> site_distribution(weights.begin(), weights.end());
    for (std::size_t count = 0; count < walker_count; ++count) {
      const std::size_t index = random_.draw(site_distribution);
      add_sessions("walker", generate_walk(district_.sites[index], radii_m[index], duration_s_, random_));
    }
  }

 private:
  /// Returns the first candidate that reaches handovers_per_s, or else the busiest. Each site on a route is as likely
  /// as any other, so vehicles are frequent where sites are dense.
  Ride select_ride(double handovers_per_s) {
    Ride best;
    for (int count = 0; count < ride_candidate_count_max && (count == 0 || best.handovers_per_s < handovers_per_s);
         ++count) {
      const std::vector<Stop>& stops = stops_by_site_[random_.draw_index(stops_by_site_.size())];
      const Stop stop = stops[random_.draw_index(stops.size())];
      Ride ride = generate_ride_through(stop, duration_s_ / 2 + random_.draw_uniform(-60, 60));
      if (count == 0 || ride.handovers_per_s > best.handovers_per_s) {
        best = std::move(ride);
      }
    }
    return best;
  }

  /// Includes the nearest site of every position on track. The selector scans its whole list.
  [[nodiscard]] std::shared_ptr<const SiteList> list_reachable_sites(const Track& track) const {
    const PlanePosition center = interpolate_position(track, duration_s_ / 2);
    double extent_m = 0;
    for (const Waypoint& waypoint : track) {
      extent_m = std::max(extent_m, get_distance_m(center, waypoint.position));
    }
    const auto sites = std::make_shared<SiteList>();
    for (const std::size_t index : site_index_.list_within(center, extent_m + 2 * coverage_radius_m)) {
      sites->push_back(sites_[index]);
    }
    return sites;
  }

  /// Counts the handovers that the real selector makes on the ride, without noise.
  Ride generate_ride_through(Stop stop, double stop_time_s) {
    Ride ride{generate_ride(*stop.route, stop.point_index, stop_time_s, duration_s_, random_)};
    const Projection projection(district_.center);
    SiteSelector selector(ClientTuning{}.selection_policy, list_reachable_sites(ride.track), 0);
    for (Duration elapsed{}; elapsed + 1s < duration_s_ * 1s; elapsed += 500ms) {
      const TimePoint now(elapsed);
      selector.add_position(now, projection.unproject(interpolate_position(ride.track, elapsed / 1.0s)));
      if (elapsed == 0s) {
        selector.record_switch(now, selector.rank_sites(1).front().id);
      } else if (const std::optional<SiteDescriptor> site = selector.propose_handover(now)) {
        selector.record_switch(now, site->id);
        ride.handovers_per_s +=
            elapsed / 1.0s > ScenarioBuilder::warmup_s ? 1 / (duration_s_ - ScenarioBuilder::warmup_s) : 0;
      }
    }
    return ride;
  }

  /// Adds one player on track, or with churn a series of players.
  void add_sessions(std::string_view id_prefix, const Track& track) {
    double join_s = builder_.draw_join_time_s();
    if (!options_.churn_session_s) {
      const double change_s = random_.draw_uniform(ScenarioBuilder::warmup_s, duration_s_ - session_length_min_s);
      const double kind = random_.draw_uniform(0, 1);
      builder_.add_player(id_prefix, track, kind < late_join_share ? change_s : join_s,
                          kind > 1 - late_join_share ? change_s + session_length_min_s / 2 : duration_s_,
                          builder_.draw_taps_per_s());
      return;
    }
    while (join_s < duration_s_) {
      const double length_s =
          session_length_min_s +
          random_.draw(std::exponential_distribution(1 / (*options_.churn_session_s - session_length_min_s)));
      const double leave_s = join_s + length_s + session_length_min_s < duration_s_ ? join_s + length_s : duration_s_;
      builder_.add_player(id_prefix, track, join_s, leave_s, builder_.draw_taps_per_s());
      join_s = leave_s;
    }
  }

  ScenarioBuilder& builder_;
  const RushHourOptions& options_;
  const District& district_;
  RandomStream& random_;
  double duration_s_;
  SiteList sites_;
  SiteIndex site_index_;
  std::vector<std::vector<Stop>> stops_by_site_;  ///< Of the sites that have a route.
  Stop center_stop_;
};

}  // namespace

void add_rush_hour_traffic(ScenarioBuilder& builder, const RushHourOptions& options) {
  TrafficGenerator generator(builder, options);
  const std::size_t rider_count = generator.add_riders();
  generator.add_walkers(options.player_count - rider_count);
}

}  // namespace twinrender
