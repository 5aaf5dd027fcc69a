#pragma once

#include <algorithm>
#include <atomic>

#include "protocol/time.h"

namespace twinrender {

/// A token bucket that all workers of an edge share. It supplies the backpressure that a policer lacks, so that frames
/// wait unrendered in the workers, which can choose among them. See SendQueueLimit.
class EgressPacer {
 public:
  /// Records that byte_count has been sent. Returns true if a link of bytes_per_s would have had time for more. Idle
  /// time counts up to burst_time.
  [[nodiscard]] bool charge_bytes(TimePoint now, std::uint64_t byte_count, double bytes_per_s, Duration burst_time) {
    const Duration cost = from_seconds(static_cast<double>(byte_count) / bytes_per_s);
    TimePoint previous_time = idle_time_.load(std::memory_order_relaxed);
    TimePoint idle_time;
    do {
      // The bound keeps the debt of a low estimate from outlasting that estimate.
      idle_time = std::min(std::max(previous_time, now - burst_time) + cost, now + burst_time);
    } while (!idle_time_.compare_exchange_weak(previous_time, idle_time, std::memory_order_relaxed));
    return idle_time < now;
  }

 private:
  std::atomic<TimePoint> idle_time_ = distant_past;
};

}  // namespace twinrender
