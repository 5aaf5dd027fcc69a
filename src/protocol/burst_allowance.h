#pragma once

#include "protocol/time.h"

namespace twinrender {

/// A token bucket whose tokens are time: it gains one second per second, up to capacity, and starts full.
class BurstAllowance {
 public:
  explicit BurstAllowance(Duration capacity) : capacity_(capacity) {}

  [[nodiscard]] Duration get_balance(TimePoint now) const { return std::min(now - empty_time_, capacity_); }
  /// Returns when the balance reaches cost, which may be in the past.
  [[nodiscard]] TimePoint get_refill_time(Duration cost) const { return empty_time_ + cost; }
  void spend(TimePoint now, Duration cost) { empty_time_ = now - get_balance(now) + cost; }

 private:
  Duration capacity_;
  TimePoint empty_time_ = distant_past;
};

}  // namespace twinrender
