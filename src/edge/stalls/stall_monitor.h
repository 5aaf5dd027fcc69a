#pragma once

#include <algorithm>
#include <array>

#include "protocol/time.h"

namespace twinrender {

/// Tells whether the whole process keeps pausing for longer than a playout delay usually covers, as on a starved host.
/// No reduction of its load ends such pauses, so its sessions must leave. See journal/evacuation.md.
class StallMonitor {
 public:
  /// stall_time is the time by which the poll at now was overdue.
  void record_poll(TimePoint now, Duration stall_time) {
    if (stall_time < pause_min) {
      return;
    }
    *std::shift_left(pauses_.begin(), pauses_.end(), 1) = {now, stall_time};
    Duration pause_sum{};
    for (const Pause& pause : pauses_) {
      pause_sum += pause.length;
    }
    const Duration span = now - pauses_.front().end_time + pauses_.front().length;
    if (span <= std::ssize(pauses_) * pause_sum) {
      stalling_end_time_ = now + span;
    }
  }

  /// True from the third pause on while the last three take a third of the time, and for their span after that.
  [[nodiscard]] bool is_stalling(TimePoint now) const { return now < stalling_end_time_; }

 private:
  struct Pause {
    TimePoint end_time = distant_past;
    Duration length{};
  };

  /// CpuController answers shorter stalls, which a CPU quota causes.
  static constexpr Duration pause_min = get_tick_duration(5);

  std::array<Pause, 3> pauses_;  ///< Oldest first.
  TimePoint stalling_end_time_ = distant_past;
};

}  // namespace twinrender
