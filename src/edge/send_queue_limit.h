#pragma once

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// Keeps one worker's queue in the kernel short. On a saturated link, frames then wait unrendered in the worker, which
/// can choose among them, while the kernel's queue would delay and drop those of all sessions.
class SendQueueLimit {
 public:
  /// Call it periodically. The limit becomes the bytes of two poll intervals, which keep the link busy until the next.
  void record_rate(TimePoint now, std::uint64_t sent_byte_count, Duration poll_interval) {
    const std::uint64_t byte_count = sent_byte_count - std::exchange(sampled_byte_count_, sent_byte_count);
    const Duration interval = std::max(now - std::exchange(sample_time_, now), poll_interval);
    queue_size_max_ = std::max<std::uint64_t>(queue_size_limit_min, byte_count * 2 * poll_interval / interval);
  }

  /// Calls measure_queue only if the bytes that were sent since its last call could have filled the queue.
  [[nodiscard]] bool has_room(std::uint64_t sent_byte_count, absl::FunctionRef<std::uint64_t()> measure_queue) {
    if (sent_byte_count >= sent_byte_count_max_) {
      sent_byte_count_max_ = sent_byte_count + queue_size_max_ - std::min(measure_queue(), queue_size_max_);
    }
    return sent_byte_count < sent_byte_count_max_;
  }

 private:
  static constexpr std::uint64_t queue_size_limit_min = 32 << 10;

  std::uint64_t queue_size_max_ = queue_size_limit_min;
  std::uint64_t sent_byte_count_max_ = 0;
  TimePoint sample_time_;
  std::uint64_t sampled_byte_count_ = 0;
};

}  // namespace twinrender
