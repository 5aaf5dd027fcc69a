#pragma once

#include <algorithm>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Bounds how long an attempt waits for a twin with StreamStatus::is_preparing. A game may load and warm up for any
/// time, but one server's renderer may never become ready, so the timeout follows the earlier attempts.
class PreparationTimer {
 public:
  /// Call it when an attempt starts to wait for its twin's frames. is_replacing is true if no source serves meanwhile.
  void start(TimePoint now, bool is_replacing) {
    start_time_ = preparing_time_ = now;
    is_replacing_ = is_replacing;
  }

  /// Call it while the twin prepares. Returns false after the timeout, which ends the attempt. Unless
  /// has_other_server, the next attempt would only repeat the load, behind the same server's other loads.
  [[nodiscard]] bool try_wait(TimePoint now, bool has_other_server) {
    preparing_time_ = now;
    if (now - start_time_ < get_timeout(has_other_server)) {
      return true;
    }
    ++get_history().timeout_count;
    return false;
  }

  void record_switch() {
    History& history = get_history();
    history = {std::max(history.longest_time.value_or(Duration{}), preparing_time_ - start_time_)};
  }

 private:
  /// Of one kind of attempt. Only a handover includes a warm-up, and only a replacement keeps the player waiting.
  struct History {
    std::optional<Duration> longest_time;  ///< Of the preparations that have led to a switch.
    int timeout_count = 0;                 ///< Since the last of those.
  };

  static constexpr Duration join_timeout = 1s;
  /// As long as possible, since a failed edge's players load together and so take longer than their joins did. It
  /// leaves time for the detection and a second server within 2 s.
  static constexpr Duration recovery_timeout_min = 1300ms;
  static constexpr Duration same_server_timeout_min = 5s;
  static constexpr Duration handover_timeout_min = 10s;
  /// Once a handover has succeeded, this many timeouts are taken for faults of their servers.
  static constexpr int tolerated_timeout_count = 3;
  static constexpr int doubling_count_max = 10;

  [[nodiscard]] History& get_history() { return is_replacing_ ? replacements_ : handovers_; }

  [[nodiscard]] Duration get_timeout(bool has_other_server) {
    const auto& [longest_time, timeout_count] = get_history();
    const Duration replacement_timeout =
        replacements_.longest_time ? std::max(recovery_timeout_min, 2 * *replacements_.longest_time) : join_timeout;
    const Duration timeout =
        is_replacing_ ? replacement_timeout
                      : std::max({handover_timeout_min, replacement_timeout, 2 * longest_time.value_or(Duration{})});
    const int doubling_count = timeout_count - (longest_time && !is_replacing_ ? tolerated_timeout_count : 0);
    return std::max(timeout, has_other_server ? Duration{} : same_server_timeout_min) *
           (1U << std::clamp(doubling_count, 0, doubling_count_max));
  }

  TimePoint start_time_;
  TimePoint preparing_time_;  ///< Of the last try_wait().
  bool is_replacing_ = false;
  History replacements_;
  History handovers_;
};

}  // namespace twinrender
