#pragma once

#include <atomic>
#include <mutex>

#include "edge/edge_host.h"

namespace twinrender {

/// Spreads a CPU quota evenly over its period. A process that exhausts a quota stalls for the rest of the period, which
/// freezes all sessions, while a paced one can choose the frames that wait. It is thread-safe.
class CpuPacer {
 public:
  /// load_max is in cores, and infinity ends the pacing. frame_cost_s is the mean CPU time of a frame.
  void set_limit(double load_max, double frame_cost_s) {
    load_max_ = load_max;
    frame_cost_s_ = frame_cost_s;
  }
  /// Returns how many frames a worker may render now.
  [[nodiscard]] std::size_t count_allowed_frames(TimePoint now, const EdgeHost& host);

 private:
  std::atomic<double> load_max_ = std::numeric_limits<double>::infinity();
  std::atomic<double> frame_cost_s_ = 0;
  std::mutex mutex_;
  /// A token bucket, and the two clocks at its last update.
  double balance_s_ = 0;
  TimePoint time_;
  Duration cpu_time_{};
};

}  // namespace twinrender
