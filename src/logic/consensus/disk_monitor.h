#pragma once

#include <algorithm>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// Counts the records of a node's log. Each start begins a new segment, so the counter never repeats.
struct WriteCounter {
  std::uint64_t segment_number = 0;
  std::uint64_t record_count = 0;

  auto operator<=>(const WriteCounter&) const = default;
};

/// Tells a blocked disk from a slow one, by comparing the current wait for a completion with the recent ones.
class DiskMonitor {
 public:
  void handle_completion(TimePoint now) {
    if (wait_start_ != never && now - wait_start_ >= get_longest_wait(now)) {
      longest_wait_ = now - wait_start_;
      longest_wait_expiry_ = now + history_duration;
    }
    wait_start_ = never;
  }

  void update_wait(TimePoint now, bool has_pending_write) {
    wait_start_ = has_pending_write ? std::min(wait_start_, now) : never;
  }

  /// Times one record after another. The counters are those of the last submitted and the last durable record.
  void update_write_latency(TimePoint now, WriteCounter submitted, WriteCounter durable) {
    if (timed_write_start_ != never && durable >= timed_counter_) {
      const Duration latency = now - std::exchange(timed_write_start_, never);
      write_latency_ = write_latency_ == Duration{} ? latency : (3 * write_latency_ + latency) / 4;
    }
    if (timed_write_start_ == never && submitted > durable) {
      timed_write_start_ = now;
      timed_counter_ = submitted;
    }
  }

  /// Returns a moving average of the time until a record is durable.
  [[nodiscard]] Duration get_write_latency() const { return write_latency_; }

  [[nodiscard]] bool is_blocked(TimePoint now) const {
    return wait_start_ != never && now - wait_start_ >= std::clamp(4 * get_longest_wait(now), timeout_min, timeout_max);
  }

 private:
  static constexpr Duration timeout_min = 200ms;
  /// Half of the time in which a leader reaches its limit of entries that wait for its disk.
  static constexpr Duration timeout_max = 4s;
  static constexpr Duration history_duration = 30s;

  [[nodiscard]] Duration get_longest_wait(TimePoint now) const {
    return now < longest_wait_expiry_ ? longest_wait_ : Duration{};
  }

  TimePoint wait_start_ = never;
  Duration longest_wait_{};
  TimePoint longest_wait_expiry_ = distant_past;
  TimePoint timed_write_start_ = never;
  WriteCounter timed_counter_;
  Duration write_latency_{};
};

}  // namespace twinrender
