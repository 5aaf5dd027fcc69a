#pragma once

#include <optional>
#include <span>

#include "protocol/time.h"

namespace twinrender {

/// Predicts the loads of a game's renderers from the earlier ones. See journal/renderer-pool.md.
class LoadEstimator {
 public:
  void record_load(Duration load_time, Duration cpu_time);
  /// Raises the estimates to those of a load that has just become overdue, so that repeats back off exponentially.
  void record_overdue_load(Duration elapsed_time, Duration cpu_time);

  [[nodiscard]] bool has_measurement() const { return load_time_min_.has_value(); }
  [[nodiscard]] Duration get_load_time() const { return load_time_; }
  /// Returns the time after which a load, reset or destruction is overdue.
  [[nodiscard]] Duration get_timeout() const;
  /// Returns how many loads together keep at most spare_core_count cores busy, and at least 1.
  [[nodiscard]] std::size_t count_concurrent_loads(double spare_core_count) const;
  /// Returns the time until further renderers, of which index is the last, have loaded. elapsed_times are those of
  /// the loads in progress, in descending order, and concurrency is positive.
  [[nodiscard]] Duration estimate_delay(std::size_t index, std::span<const Duration> elapsed_times,
                                        std::size_t concurrency) const;

 private:
  Duration load_time_ = 5s;  ///< Of the latest load, or a guess before the first.
  Duration cpu_time_{};
  /// The shortest load has waited least for a core.
  std::optional<Duration> load_time_min_;
};

}  // namespace twinrender
