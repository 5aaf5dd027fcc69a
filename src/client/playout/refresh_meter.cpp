#include "client/playout/refresh_meter.h"

#include <algorithm>

namespace twinrender {
namespace {

/// The range that an application may declare.
constexpr Duration interval_min = 1ms;
constexpr Duration interval_max = 100ms;

}  // namespace

void RefreshMeter::Drift::add_refresh(Duration interval, Duration interval_error) {
  const Duration tolerance = from_seconds(refresh_rate_tolerance * to_seconds(interval));
  const Duration sum = error + interval_error;
  const Duration remainder = sum - std::clamp(sum, -tolerance, tolerance);
  *this = remainder == Duration{} ? Drift{} : Drift{remainder, elapsed_time + interval, refresh_count + 1};
}

void RefreshMeter::declare_interval(Duration interval) {
  if (std::exchange(declared_interval_, interval) != interval) {
    adopt_interval(interval);
  }
}

void RefreshMeter::adopt_interval(Duration interval) {
  has_changed_ = std::exchange(interval_, interval) != interval || has_changed_;
  phase_drift_ = early_drift_ = {};
}

void RefreshMeter::record_refresh(TimePoint display_time) {
  const Duration interval = display_time - std::exchange(display_time_, display_time).value_or(display_time);
  if (interval <= Duration{}) {
    return;
  }
  phase_drift_.add_refresh(interval, (interval + interval_ / 2) % interval_ - interval_ / 2);
  early_drift_.add_refresh(interval, std::max(interval_ - interval, -early_drift_.error));
  for (const Drift& drift : {early_drift_, phase_drift_}) {
    if (std::chrono::abs(drift.error) > interval_) {
      adopt_interval(std::clamp(drift.elapsed_time / drift.refresh_count, interval_min, interval_max));
      return;
    }
  }
}

}  // namespace twinrender
