#pragma once

#include <vector>

#include "client/sites/attempt_limiter.h"
#include "client/sites/position_filter.h"

namespace twinrender {

/// Holds a player on its new site for damping_window, unless it has moved farther than the position error and a walk
/// along the boundary can explain. See journal/site-selection.md.
class DwellTimer {
 public:
  /// Call it after each sample.
  void record_position(TimePoint now, const PositionFilter& filter);

  void start(TimePoint now, const PositionFilter& filter) { start_ = {now, filter.get_position()}; }

  [[nodiscard]] TimePoint get_start_time() const { return start_.time; }

  [[nodiscard]] bool is_holding(TimePoint now, const PositionFilter& filter) const;

 private:
  PositionSample start_{distant_past};
  std::vector<PositionSample> track_;     ///< Of the last damping_window, oldest first.
  TimePoint travel_time_ = distant_past;  ///< When track_ last gave evidence of travel.
  PlanePosition previous_position_;
};

}  // namespace twinrender
