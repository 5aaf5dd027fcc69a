#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "protocol/time.h"

namespace twinrender {

/// Finds the part of a thread's CPU time that goes to streams. Handshakes and floods do not grow with the
/// sessions, and must not make the edge refuse or shed any.
class RelayTimeMeter {
 public:
  void record_channel_datagram() { ++channel_datagram_count_; }
  /// handling_time excludes the system calls, which count as equal for all datagrams.
  void record_other_datagram(Duration handling_time) {
    ++other_datagram_count_;
    other_time_ += handling_time;
  }

  /// Ends an interval. cpu_time is the thread's total.
  void record_cpu_time(Duration cpu_time) {
    const Duration used_time = cpu_time - std::exchange(cpu_time_, cpu_time) - std::exchange(other_time_, {});
    const std::int64_t channel_count = std::exchange(channel_datagram_count_, 0);
    const std::int64_t total_count = channel_count + std::exchange(other_datagram_count_, 0);
    relay_time_ =
        relay_time_.load() + std::max(used_time, Duration{}) * channel_count / std::max<std::int64_t>(total_count, 1);
    other_total_time_ = cpu_time - relay_time_.load();
  }

  /// These two return totals, and may run on any thread.
  [[nodiscard]] Duration get_relay_time() const { return relay_time_; }
  [[nodiscard]] Duration get_other_time() const { return other_total_time_; }

 private:
  std::int64_t channel_datagram_count_ = 0;
  std::int64_t other_datagram_count_ = 0;
  Duration other_time_{};
  Duration cpu_time_{};
  std::atomic<Duration> relay_time_{};
  std::atomic<Duration> other_total_time_{};
};

}  // namespace twinrender
