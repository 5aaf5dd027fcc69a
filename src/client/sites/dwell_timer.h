#pragma once

#include "client/sites/attempt_limiter.h"
#include "client/sites/position_filter.h"

namespace twinrender {

/// Holds a player on its new site for damping_window, unless it has moved farther than the position noise can explain.
class DwellTimer {
 public:
  /// Call it after each sample.
  void record_position(TimePoint now, const PositionFilter& filter) {
    const PlanePosition position = filter.get_position();
    if (!filter.is_settled()) {
      anchor_position_ = position;
    } else if (get_distance_m(position, anchor_position_) > get_radius_m(filter)) {
      // An estimate that jumps is no evidence of travel.
      const bool is_continuous = get_distance_m(position, previous_position_) < get_radius_m(filter) / 2;
      travel_time_ = is_continuous ? now : travel_time_;
      anchor_position_ = position;
    }
    previous_position_ = position;
  }

  void start(TimePoint now, const PositionFilter& filter) {
    start_time_ = now;
    start_position_ = filter.get_position();
  }

  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

  [[nodiscard]] bool is_holding(TimePoint now, const PositionFilter& filter) const {
    const bool is_riding = now - travel_time_ < damping_window && filter.get_speed() > 0;
    return now - start_time_ < damping_window && !is_riding &&
           get_distance_m(filter.get_position(), start_position_) < get_radius_m(filter);
  }

 private:
  static constexpr double radius_deviation_count = 7;

  static double get_radius_m(const PositionFilter& filter) { return radius_deviation_count * filter.get_noise_m(); }

  TimePoint start_time_ = distant_past;
  PlanePosition start_position_;
  /// The anchor moves to the player whenever the player leaves the radius around it. travel_time_ is the last time.
  PlanePosition anchor_position_;
  TimePoint travel_time_ = distant_past;
  PlanePosition previous_position_;
};

}  // namespace twinrender
