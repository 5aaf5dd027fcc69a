#pragma once

#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// The lengths that a session's next gaps are expected to stay below. All are 0 without recurring gaps.
struct GapForecast {
  /// Few recent gaps were longer, and at least one was as long: one gap alone is no evidence of another.
  Duration recurring_length{};
  /// At least four recent gaps, and most of them, were this long and no pause of an edge. Otherwise it is 0.
  Duration typical_length{};
  /// These two extrapolate the tail: to one longer gap in a quarter of an hour, and to one in a few hours.
  Duration rare_length{};
  Duration extreme_length{};
  /// True if the gaps come from random loss bursts, whose lengths have no upper bound.
  bool is_unbounded = false;
};

/// Holds a session's recent gaps and estimates the tail of their lengths by peaks over threshold: it fits an
/// exponential distribution to the longest ones. A periodic stall has almost no tail, and loss bursts have a long one.
class GapHistory {
 public:
  void record_gap(TimePoint now, Duration length, bool has_loss_bursts, bool is_edge_pause);
  /// Forgets the gaps that have aged, and returns the forecast from the others.
  const GapForecast& update_forecast(TimePoint now);

 private:
  struct Gap {
    TimePoint time;
    Duration length{};
    bool is_edge_pause = false;
  };

  [[nodiscard]] TimePoint get_expiry_time() const;
  /// True if the gaps are frequent and not periodic.
  [[nodiscard]] bool is_random_process() const;
  [[nodiscard]] Duration compute_typical_length() const;
  [[nodiscard]] GapForecast compute_forecast() const;

  std::vector<Gap> gaps_;  ///< Oldest first.
  GapForecast forecast_;
  TimePoint expiry_time_ = never;
  bool has_loss_bursts_ = false;
};

}  // namespace twinrender
