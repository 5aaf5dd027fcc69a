#include "client/playout/refresh_meter.h"

#include <algorithm>

namespace twinrender {
namespace {

/// The range that an application may declare.
constexpr Duration interval_min = 1ms;
constexpr Duration interval_max = 100ms;
/// So many refreshes stay within half an interval of a grid only if the rates differ by under 1%.
constexpr int confirming_refresh_count = 60;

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

bool RefreshMeter::try_confirm_declaration(Duration interval) {
  declared_grid_offset_ += interval - declared_interval_;
  const bool fits_grid = std::chrono::abs(declared_grid_offset_) < declared_interval_ / 2;
  const bool is_confirmed = fits_grid && ++declared_refresh_count_ == confirming_refresh_count;
  if (!fits_grid || is_confirmed) {
    declared_refresh_count_ = 0;
    declared_grid_offset_ = {};
  }
  return is_confirmed;
}

void RefreshMeter::record_refresh(TimePoint display_time) {
  const Duration interval = display_time - std::exchange(display_time_, display_time).value_or(display_time);
  if (interval <= Duration{}) {
    return;
  }
  early_refresh_count_ = interval <= interval_ * 3 / 4 ? std::min(early_refresh_count_ + 1, 2) : 0;
  // A measured interval is imprecise, and its multiples do not contradict it.
  if (interval_ != declared_interval_ && try_confirm_declaration(interval)) {
    adopt_interval(declared_interval_);
    return;
  }
  phase_drift_.add_refresh(interval, (interval + interval_ / 2) % interval_ - interval_ / 2);
  early_drift_.add_refresh(interval, std::max(interval_ - interval, -early_drift_.error));
  // Jitter of over half an interval looks like an omitted refresh, although the refreshes' count fits their time.
  if (std::chrono::abs(phase_drift_.error) > interval_ &&
      std::chrono::abs(phase_drift_.elapsed_time - phase_drift_.refresh_count * interval_) < interval_) {
    phase_drift_ = {};
  }
  for (const Drift& drift : {early_drift_, phase_drift_}) {
    if (std::chrono::abs(drift.error) > interval_) {
      adopt_interval(std::clamp(drift.elapsed_time / drift.refresh_count, interval_min, interval_max));
      return;
    }
  }
}

}  // namespace twinrender
