#pragma once

#include <algorithm>
#include <array>
#include <limits>

#include "protocol/time.h"

namespace twinrender {

/// Holds one deadline for each of timer_count timers, in constant time per operation.
class TimerWheel {
 public:
  static constexpr Duration resolution{1 << 17};
  static constexpr std::int64_t slot_count = 256;

  TimerWheel(std::size_t timer_count, TimePoint now)
      : current_slot_(now.time_since_epoch() / resolution), scheduled_slots_(timer_count, no_slot) {}

  /// Keeps the timer's deadline if that is earlier. A deadline more than slot_count slots ahead expires early.
  void schedule(std::uint32_t timer_index, TimePoint deadline) {
    const std::int64_t slot =
        std::clamp(deadline.time_since_epoch() / resolution + 1, current_slot_ + 1, current_slot_ + slot_count - 1);
    if (slot < scheduled_slots_[timer_index]) {
      scheduled_slots_[timer_index] = slot;
      slots_[slot % slot_count].push_back(timer_index);
    }
  }

  /// The end of the last slot that has expired.
  [[nodiscard]] TimePoint get_time() const { return TimePoint(current_slot_ * resolution); }

  /// Calls handle_timer(timer_index), which may schedule, for the timers of each slot that has ended, in order.
  void expire_timers(TimePoint now, auto handle_timer) {
    while (current_slot_ < now.time_since_epoch() / resolution) {
      std::vector<std::uint32_t>& timer_indexes = slots_[++current_slot_ % slot_count];
      for (const std::uint32_t timer_index : timer_indexes) {
        // A timer that was moved to an earlier slot leaves a stale entry.
        if (scheduled_slots_[timer_index] == current_slot_) {
          scheduled_slots_[timer_index] = no_slot;
          handle_timer(timer_index);
        }
      }
      timer_indexes.clear();
    }
  }

 private:
  static constexpr std::int64_t no_slot = std::numeric_limits<std::int64_t>::max();

  std::int64_t current_slot_;
  std::vector<std::int64_t> scheduled_slots_;
  std::array<std::vector<std::uint32_t>, slot_count> slots_;
};

}  // namespace twinrender
