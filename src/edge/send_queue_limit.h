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

  /// Call it before each poll's frames. The kernel's count includes the datagrams that wait for the address resolution
  /// of an unreachable neighbor, which delay no others. They show as a queue that does not drain, and that other
  /// datagrams pass without changing it. See journal/bugs/edge/unresolved-neighbor.md.
  void track_blocked_bytes(TimePoint now, std::uint64_t sent_byte_count, Duration poll_interval,
                           absl::FunctionRef<std::uint64_t()> measure_queue) {
    if (queue_size_ < queue_size_limit_min / 4 || now - poll_start_.time < poll_interval / 2) {
      return;
    }
    const std::uint64_t previous_size = queue_size_;
    record_queue_size(measure_queue());
    const PollStart previous = std::exchange(poll_start_, {now, sent_byte_count, queue_size_});
    const bool has_full_queue_drained = previous_size >= blocked_size_ + queue_size_max_ && queue_size_ < previous_size;
    if (queue_size_ < previous.queue_size || has_full_queue_drained) {
      bypass_count_ = 0;
    } else if (queue_size_ == previous.queue_size && sent_byte_count > previous.sent_byte_count) {
      bypass_count_ = std::min(bypass_count_ + 1, bypass_count_min);
      blocked_size_ = bypass_count_ == bypass_count_min ? queue_size_ : blocked_size_;
    }
  }

  /// Calls measure_queue only if the bytes that were sent since its last call could have filled the queue.
  [[nodiscard]] bool has_room(std::uint64_t sent_byte_count, absl::FunctionRef<std::uint64_t()> measure_queue) {
    if (sent_byte_count >= sent_byte_count_max_) {
      record_queue_size(measure_queue());
      sent_byte_count_max_ = sent_byte_count + queue_size_max_ - std::min(queue_size_ - blocked_size_, queue_size_max_);
    }
    return sent_byte_count < sent_byte_count_max_;
  }

 private:
  static constexpr std::uint64_t queue_size_limit_min = 32 << 10;
  static constexpr int bypass_count_min = 4;

  struct PollStart {
    TimePoint time = distant_past;
    std::uint64_t sent_byte_count = 0;
    std::uint64_t queue_size = 0;
  };

  void record_queue_size(std::uint64_t queue_size) {
    queue_size_ = queue_size;
    blocked_size_ = std::min(blocked_size_, queue_size);
  }

  std::uint64_t queue_size_ = 0;
  std::uint64_t blocked_size_ = 0;  ///< The part of queue_size_ that does not wait for the link.
  PollStart poll_start_;
  /// The polls whose datagrams have left the queue's size unchanged, since it last drained.
  int bypass_count_ = 0;
  std::uint64_t queue_size_max_ = queue_size_limit_min;
  std::uint64_t sent_byte_count_max_ = 0;
  TimePoint sample_time_;
  std::uint64_t sampled_byte_count_ = 0;
};

}  // namespace twinrender
