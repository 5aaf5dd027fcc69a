#pragma once

#include <condition_variable>
#include <stop_token>

#include "protocol/time.h"

namespace twinrender {

/// Scenario time. It follows the monotonic clock from a start that all processes know as a wall-clock time.
class ScenarioClock {
 public:
  explicit ScenarioClock(std::int64_t start_unix_us)
      : start_unix_us_(start_unix_us),
        start_time_(std::chrono::steady_clock::now() + std::chrono::microseconds(start_unix_us - get_unix_time_us())) {}

  [[nodiscard]] static std::int64_t get_unix_time_us() {
    return std::chrono::system_clock::now().time_since_epoch() / 1us;
  }
  [[nodiscard]] std::int64_t get_start_unix_us() const { return start_unix_us_; }
  [[nodiscard]] std::int64_t get_time_us() const { return (std::chrono::steady_clock::now() - start_time_) / 1us; }
  [[nodiscard]] double get_time_s() const { return to_seconds(std::chrono::steady_clock::now() - start_time_); }

  /// Returns false as soon as a stop is requested.
  [[nodiscard]] bool sleep_until(double time_s, const std::stop_token& stop) const {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_until(lock, stop, start_time_ + from_seconds(time_s), [] { return false; });
    return !stop.stop_requested();
  }

 private:
  std::int64_t start_unix_us_;
  TimePoint start_time_;
};

}  // namespace twinrender
