#pragma once

#include <vector>

#include "protocol/time.h"

namespace twinrender {

/// A radio that has had no gap for this long is clean, unless its gaps were as far apart.
inline constexpr Duration clean_interval = 10s;

/// A run of frames that each arrived later than the slack of a clean link allows.
struct Gap {
  Duration length{};  ///< The largest of those delays.
  bool is_edge_pause = false;
  /// One resend has been slightly late, which chance losses also cause.
  bool is_late_resend = false;
};

/// The pattern of a session's gaps. DelayForecast has their longest length.
struct GapForecast {
  /// At least four recent gaps, and most of them, were this long and no pause of an edge. Otherwise it is 0.
  Duration typical_length{};
  /// True if the gaps are frequent and not periodic.
  bool is_random = false;
};

/// Holds a session's recent gaps.
class GapHistory {
 public:
  void record_gap(TimePoint now, const Gap& gap);
  /// Forgets the gaps that have aged, and returns the forecast from the others.
  const GapForecast& update_forecast(TimePoint now);

 private:
  struct TimedGap : Gap {
    TimePoint time;
  };

  /// Requires two gaps.
  [[nodiscard]] bool is_random_process() const;
  [[nodiscard]] TimePoint get_expiry_time() const;
  [[nodiscard]] GapForecast compute_forecast() const;

  std::vector<TimedGap> gaps_;  ///< Oldest first.
  GapForecast forecast_;
  TimePoint expiry_time_ = never;
};

}  // namespace twinrender
