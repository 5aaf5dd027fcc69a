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
  [[nodiscard]] std::optional<Duration> get_input_time() const { return elapsed_times_.estimate_input_time(); }
  /// Returns that of the last run, or 0.
  [[nodiscard]] Duration get_last_input_time() const { return elapsed_times_.get_last_input_time(); }
  /// Returns the input count of the largest of the recent runs.
  [[nodiscard]] std::size_t get_measured_input_count() const { return elapsed_times_.get_input_count_max(); }

 private:
  class RecentTimes {
   public:
    void add_run(std::size_t input_count, Duration time) { runs_[run_count_++ % runs_.size()] = {input_count, time}; }
    /// Preemption only lengthens a run, so this is the least time per input. Runs with under half the inputs of the
    /// largest do not count, since a few inputs may all be cheap.
    [[nodiscard]] std::optional<Duration> estimate_input_time() const;
    [[nodiscard]] Duration get_last_input_time() const;
    [[nodiscard]] std::size_t get_input_count_max() const;

   private:
    struct Run {
      std::size_t input_count = 0;
      Duration time{};
    };

    std::array<Run, 5> runs_{};
    std::size_t run_count_ = 0;
  };

  RecentTimes rule_times_;  ///< Per input, on one thread.
  RecentTimes elapsed_times_;
  /// The consecutive parallel runs that took longer than their rules, which conflicts cause.
  std::size_t unprofitable_run_count_ = 0;
  std::size_t remaining_serial_run_count_ = 0;
};

}  // namespace twinrender
