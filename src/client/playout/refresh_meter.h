#pragma once

#include <optional>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// Two rates that differ by less than this share count as equal.
inline constexpr double refresh_rate_tolerance = 0.005;

/// Holds the display's refresh interval: the declared one, until the display times contradict it. Jitter, a step of the
/// phase and omitted refreshes contradict nothing. See journal/bugs/client/undeclared-refresh-rate.md.
class RefreshMeter {
 public:
  explicit RefreshMeter(Duration declared_interval) : declared_interval_(declared_interval) {}

  /// Has no effect if interval is the one that was declared last.
  void declare_interval(Duration interval);
  void record_refresh(TimePoint display_time);

  /// Returns whether the interval has changed since the previous call.
  [[nodiscard]] bool take_change() { return std::exchange(has_changed_, false); }
  /// True if the last two refreshes came a quarter of an interval early, which jitter of that size cannot cause.
  [[nodiscard]] bool is_rate_rising() const { return early_refresh_count_ >= 2; }
  [[nodiscard]] Duration get_interval() const { return interval_; }
  [[nodiscard]] const std::optional<TimePoint>& get_display_time() const { return display_time_; }

 private:
  /// A cumulative sum of timing errors, and the refreshes since it was last 0.
  struct Drift {
    Duration error{};
    Duration elapsed_time{};
    int refresh_count = 0;

    void add_refresh(Duration interval, Duration interval_error);
  };

  void adopt_interval(Duration interval);
  /// Returns true once enough consecutive refreshes fit declared_interval_.
  bool try_confirm_declaration(Duration interval);

  Duration declared_interval_;
  Duration interval_ = declared_interval_;
  bool has_changed_ = false;
  std::optional<TimePoint> display_time_;
  /// Of the display times against a grid of interval_.
  Drift phase_drift_;
  /// Of refreshes that come too early. At a multiple of the rate, they cause no phase drift.
  Drift early_drift_;
  int early_refresh_count_ = 0;  ///< Consecutive ones.
  /// The consecutive refreshes that fit a grid of declared_interval_, and the last one's offset from it.
  int declared_refresh_count_ = 0;
  Duration declared_grid_offset_{};
};

}  // namespace twinrender
