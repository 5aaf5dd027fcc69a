#pragma once

#include <algorithm>
#include <vector>

#include "client/sites/attempt_limiter.h"
#include "client/sites/position_filter.h"

namespace twinrender {

/// Holds a player on its new site for damping_window, unless it has moved farther than the position error and a walk
/// along the boundary can explain. See journal/site-selection.md.
class DwellTimer {
 public:
  /// Call it after each sample.
  void record_position(TimePoint now, const PositionFilter& filter) {
    const PositionSample sample{now, filter.get_position()};
    // An estimate that jumps is no evidence of travel.
    const bool has_jumped =
        get_distance_m(sample.position, std::exchange(previous_position_, sample.position)) >= get_radius_m(filter) / 2;
    std::erase_if(track_, [&](const PositionSample& earlier) {
      return has_jumped || !filter.is_settled() || now - earlier.time > damping_window;
    });
    if (has_moved_steadily(sample, filter)) {
      travel_time_ = now;
    }
    // Each sample counts once, so the evidence ends when a rider stops.
    if (std::erase_if(track_, [&](const PositionSample& earlier) { return has_left(now, filter, earlier); }) > 0) {
      travel_time_ = now;
    }
    if (track_.empty() || now - track_.back().time >= track_interval) {
      track_.push_back(sample);
    }
  }

  void start(TimePoint now, const PositionFilter& filter) { start_ = {now, filter.get_position()}; }

  [[nodiscard]] TimePoint get_start_time() const { return start_.time; }

  [[nodiscard]] bool is_holding(TimePoint now, const PositionFilter& filter) const {
    const bool is_riding = now - travel_time_ < damping_window && filter.get_speed() > 0;
    return now - start_.time < damping_window && !is_riding && !has_left(now, filter, start_);
  }

 private:
  static constexpr double radius_deviation_count = 7;
  /// The assumed standard deviation per axis of a receiver's slowly varying error. It looks like motion, so
  /// PositionFilter::get_noise_m() does not measure it.
  static constexpr double drift_m = 15;
  /// Along a straight line, on average.
  static constexpr double walking_speed_m_per_s = 1;
  static constexpr Duration track_interval = 2s;
  /// A drift is a random walk, so it does not keep one velocity, to within steady_deviation_max_m, for both
  /// steady_distance_min_m and steady_duration_min.
  static constexpr double steady_distance_min_m = 5 * drift_m;
  static constexpr Duration steady_duration_min = 14s;
  static constexpr double steady_deviation_max_m = 6;

  static double get_radius_m(const PositionFilter& filter, Duration elapsed_time = {}) {
    return std::max(radius_deviation_count * filter.get_noise_m(),
                    radius_deviation_count * drift_m + walking_speed_m_per_s * to_seconds(elapsed_time));
  }

  static bool has_left(TimePoint now, const PositionFilter& filter, const PositionSample& earlier) {
    return get_distance_m(filter.get_position(), earlier.position) > get_radius_m(filter, now - earlier.time);
  }

  /// Recognizes a rider who is too slow to leave the radius within damping_window.
  [[nodiscard]] bool has_moved_steadily(const PositionSample& last, const PositionFilter& filter) const {
    const double distance_min_m = std::max(steady_distance_min_m, radius_deviation_count * filter.get_noise_m());
    const auto first = std::find_if(track_.rbegin(), track_.rend(), [&](const PositionSample& earlier) {
      return last.time - earlier.time >= steady_duration_min &&
             get_distance_m(last.position, earlier.position) > distance_min_m;
    });
    return first != track_.rend() && std::all_of(track_.rbegin(), first, [&](const PositionSample& sample) {
             const double fraction = to_seconds(sample.time - first->time) / to_seconds(last.time - first->time);
             const PlanePosition expected_position = first->position + (last.position - first->position) * fraction;
             return get_distance_m(sample.position, expected_position) < steady_deviation_max_m;
           });
  }

  PositionSample start_{distant_past};
  std::vector<PositionSample> track_;     ///< Of the last damping_window, oldest first.
  TimePoint travel_time_ = distant_past;  ///< When track_ last gave evidence of travel.
  PlanePosition previous_position_;
};

}  // namespace twinrender
