#pragma once

#include <deque>

#include "history/summary.h"

namespace twinrender {

/// Holds one player's recent pose ages until the handovers around them are known, since a handover's record follows
/// its window.
class PoseAgeLog {
 public:
  /// attempts are those that have been recorded. histogram receives the ages of the frames in handover windows.
  void add_frame(std::int64_t display_us, std::int64_t age_ms, std::span<const AttemptEntry> attempts, double warmup_us,
                 Histogram& histogram);
  /// Call it after the player's last record.
  void flush_runs(std::span<const AttemptEntry> attempts, double warmup_us, Histogram& histogram);

 private:
  /// Consecutive refreshes with one pose age.
  struct Run {
    std::int64_t first_display_us = 0;
    std::int32_t frame_count = 0;
    std::int32_t age_ms = 0;
  };

  void remove_oldest_run(std::span<const AttemptEntry> attempts, double warmup_us, Histogram& histogram);

  std::deque<Run> runs_;
};

}  // namespace twinrender
