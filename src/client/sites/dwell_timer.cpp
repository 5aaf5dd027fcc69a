#include "client/sites/dwell_timer.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace twinrender {
namespace {

constexpr double radius_deviation_count = 7;
/// The assumed standard deviation per axis of a receiver's slowly varying error. It looks like motion, so
/// PositionFilter::get_noise_m() does not measure it.
constexpr double drift_m = 15;
/// Along a straight line, on average.
constexpr double walking_speed_m_per_s = 1;
constexpr Duration track_interval = 2s;
/// A drift is a random walk, whose distance rarely exceeds both steady_distance_min_m and steady_deviation_count times
/// the standard deviation that the scatter of its steps implies.
constexpr double steady_distance_min_m = 80;
constexpr double steady_deviation_count = 6;
/// In m²/s per axis. A drift with more scatter reaches steady_distance_min_m too often.
constexpr double steady_diffusion_max = 10;
/// Fewer steps do not measure their scatter.
constexpr Duration steady_duration_min = 14s;

double get_radius_m(const PositionFilter& filter, Duration elapsed_time = {}) {
  return std::max(radius_deviation_count * filter.get_noise_m(),
                  radius_deviation_count * drift_m + walking_speed_m_per_s * to_seconds(elapsed_time));
}

bool has_left(TimePoint now, const PositionFilter& filter, const PositionSample& earlier) {
  return get_distance_m(filter.get_position(), earlier.position) > get_radius_m(filter, now - earlier.time);
}

/// Recognizes a rider who is too slow to leave the radius within damping_window.
bool has_moved_steadily(const std::vector<PositionSample>& track, const PositionSample& last,
                        const PositionFilter& filter) {
  const double distance_min_m = std::max(steady_distance_min_m, radius_deviation_count * filter.get_noise_m());
  // The sum of each step's squared length per second.
  double square_sum = 0;
  int step_count = 0;
  PositionSample later = last;
  for (const PositionSample& earlier : std::views::reverse(track)) {
    if (earlier.time >= later.time) {
      continue;
    }
    square_sum += get_squared_length(later.position - earlier.position) / to_seconds(later.time - earlier.time);
    ++step_count;
    later = earlier;
    const double distance_m = get_distance_m(last.position, earlier.position);
    if (step_count < 2 || last.time - earlier.time < steady_duration_min || distance_m <= distance_min_m) {
      continue;
    }
    // This is Student's t-test of the mean velocity, whose part of square_sum is mean_square.
    const double mean_square = distance_m * distance_m / to_seconds(last.time - earlier.time);
    const double diffusion = (square_sum - mean_square) / (2 * (step_count - 1));
    if (diffusion < steady_diffusion_max && mean_square > steady_deviation_count * steady_deviation_count * diffusion) {
      return true;
    }
  }
  return false;
}

}  // namespace

void DwellTimer::record_position(TimePoint now, const PositionFilter& filter) {
  const PositionSample sample{now, filter.get_position()};
  // An estimate that jumps is no evidence of travel.
  const bool has_jumped =
      get_distance_m(sample.position, std::exchange(previous_position_, sample.position)) >= get_radius_m(filter) / 2;
  std::erase_if(track_, [&](const PositionSample& earlier) {
    return has_jumped || !filter.is_settled() || now - earlier.time > damping_window;
  });
  if (has_moved_steadily(track_, sample, filter)) {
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

bool DwellTimer::is_holding(TimePoint now, const PositionFilter& filter) const {
  // The speed of a slow rider is often within its estimation error, so current evidence of travel needs none.
  const bool is_riding = now - travel_time_ < (filter.get_speed() > 0 ? damping_window : track_interval);
  return now - start_.time < damping_window && !is_riding && !has_left(now, filter, start_);
}

}  // namespace twinrender
