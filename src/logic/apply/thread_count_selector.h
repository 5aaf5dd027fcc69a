#pragma once

#include <array>
#include <optional>

#include "protocol/time.h"

namespace twinrender {

/// Chooses between serial and parallel apply by the measured cost of recent inputs.
class ThreadCountSelector {
 public:
  /// Returns 1 for serial apply.
  [[nodiscard]] std::size_t select_thread_count(std::size_t input_count, std::size_t thread_count_max) const;
  void record_serial_run(std::size_t input_count, Duration elapsed_time);
  /// rule_time is the sum over the threads.
  void record_parallel_run(std::size_t input_count, Duration elapsed_time, Duration rule_time);
  /// Returns the elapsed time per input of recent runs, if there were any.
  [[nodiscard]] std::optional<Duration> get_input_time() const { return elapsed_times_.get_median(); }

 private:
  /// A median ignores the runs in which a thread was preempted.
  class RecentTimes {
   public:
    void add_time(Duration time) { times_[count_++ % times_.size()] = time; }
    [[nodiscard]] std::optional<Duration> get_median() const;

   private:
    std::array<Duration, 5> times_{};
    std::size_t count_ = 0;
  };

  RecentTimes rule_times_;  ///< Per input, on one thread.
  RecentTimes elapsed_times_;
  /// The consecutive parallel runs that took longer than their rules, which conflicts cause.
  std::size_t unprofitable_run_count_ = 0;
  std::size_t remaining_serial_run_count_ = 0;
};

}  // namespace twinrender
