// Plays a scenario against SiteSelector alone, in virtual time. Every handover succeeds.
#pragma once

#include <algorithm>
#include <limits>
#include <map>
#include <utility>

#include "scenario/generator/random_stream.h"
#include "scenario/position_error.h"
#include "scenario/site_load.h"

namespace twinrender {

/// Counts from the end of the warm-up, by the definitions in docs/.
struct SelectionFigures {
  double player_count = 0;
  double handover_count = 0;
  double return_count = 0;
  double overdue_count = 0;
  /// Players with two handovers less than 30 s apart, the warm-up included.
  double repeating_player_count = 0;
  double total_distance_m = 0;
  double sample_count = 0;

  [[nodiscard]] double get_return_percent() const { return 100 * return_count / std::max(handover_count, 1.0); }
  [[nodiscard]] double get_overdue_percent() const {
    return 100 * overdue_count / std::max(handover_count + overdue_count, 1.0);
  }
  [[nodiscard]] double get_mean_distance_m() const { return total_distance_m / sample_count; }
};

class SelectionTrial {
 public:
  SelectionTrial(const Scenario& scenario, SelectionPolicy policy)
      : scenario_(scenario),
        policy_(policy),
        projection_(scenario.get_projection()),
        sites_(std::make_shared<SiteList>(list_sites(scenario))),
        random_(scenario.seed) {
    for (const ScenarioSite& site : scenario.sites) {
      site_positions_.push_back(projection_.project(site.position));
    }
  }

  /// Plays the players whose id starts with id_prefix.
  SelectionFigures play_players(std::string_view id_prefix = "") {
    figures_ = {};
    for (const ScenarioPlayer& player : scenario_.players) {
      if (player.id.starts_with(id_prefix)) {
        play_player(player);
      }
    }
    return figures_;
  }

 private:
  static constexpr Duration step_duration = 100ms;
  static constexpr Duration overlap_duration = 700ms;
  static constexpr Duration settling_duration = 1s;
  static constexpr int steps_per_position = 5;
  static constexpr int overdue_sample_count = 12;

  struct Session {
    SiteDescriptor serving_site;
    std::optional<SiteDescriptor> destination;
    TimePoint busy_until;
    TimePoint switch_time = distant_past;
    std::map<std::string, TimePoint> departure_times;
    int misplaced_sample_count = 0;
    bool has_repeated = false;
    PositionError position_error;
  };

  void play_player(const ScenarioPlayer& player) {
    SiteSelector selector(policy_, sites_, random_.draw_index(1'000'000));
    Session session;
    const double leave_s = std::min(player.waypoints.back().time_s, scenario_.duration_s);
    TimePoint now(std::chrono::round<Duration>(player.waypoints.front().time_s * 1s));
    for (int step = 0; get_time_s(now) < leave_s; ++step, now += step_duration) {
      if (step % steps_per_position == 0) {
        const PlanePosition position = player.get_position(get_time_s(now));
        selector.add_position(now, add_noise(now, position, session.position_error));
        if (step == 0) {
          session.serving_site = selector.rank_sites(1).front();
          selector.record_switch(now, session.serving_site.id);
        }
        if (get_time_s(now) >= scenario_.warmup_s) {
          measure_distance(position, session);
        }
      }
      if (now >= session.busy_until && session.destination) {
        complete_handover(now, session);
        selector.record_switch(now, session.serving_site.id);
      } else if (now >= session.busy_until) {
        session.destination = selector.propose_handover(now);
        session.busy_until = session.destination ? now + overlap_duration : now;
      }
    }
    ++figures_.player_count;
    figures_.repeating_player_count += session.has_repeated ? 1 : 0;
  }

  static double get_time_s(TimePoint time) { return time.time_since_epoch() / 1.0s; }

  GeoPosition add_noise(TimePoint now, PlanePosition position, PositionError& error) {
    const LinkParameters& link = scenario_.link;
    const PlanePosition noise{random_.draw(std::normal_distribution()), random_.draw(std::normal_distribution())};
    position = position + error.advance_to(get_time_s(now), noise * link.position_noise_m, link);
    if (random_.draw_chance(link.position_outlier_percent / 100)) {
      position = position + make_polar_offset(link.position_outlier_m, random_.draw_angle());
    }
    return projection_.unproject(position);
  }

  void measure_distance(PlanePosition position, Session& session) {
    const double distance_m = get_distance_m(position, projection_.project(session.serving_site.position));
    const bool has_closer_site = distance_m >= 50 && std::ranges::any_of(site_positions_, [&](PlanePosition site) {
                                   return get_squared_length(site - position) <= (distance_m - 50) * (distance_m - 50);
                                 });
    session.misplaced_sample_count = has_closer_site ? session.misplaced_sample_count + 1 : 0;
    figures_.overdue_count += session.misplaced_sample_count == overdue_sample_count ? 1 : 0;
    figures_.total_distance_m += distance_m;
    ++figures_.sample_count;
  }

  void complete_handover(TimePoint now, Session& session) {
    if (get_time_s(now - overlap_duration) >= scenario_.warmup_s) {
      const auto departure = session.departure_times.find(session.destination->id);
      ++figures_.handover_count;
      figures_.return_count += departure != session.departure_times.end() && now - departure->second < 10s ? 1 : 0;
    }
    session.has_repeated = session.has_repeated || now - session.switch_time < 30s;
    session.departure_times[session.serving_site.id] = now;
    session.serving_site = *std::exchange(session.destination, std::nullopt);
    session.switch_time = now;
    session.busy_until = now + settling_duration;
  }

  const Scenario& scenario_;
  SelectionPolicy policy_;
  Projection projection_;
  std::shared_ptr<const SiteList> sites_;
  std::vector<PlanePosition> site_positions_;
  RandomStream random_;
  SelectionFigures figures_;
};

}  // namespace twinrender
