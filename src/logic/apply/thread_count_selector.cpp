#include "logic/apply/thread_count_selector.h"

#include <algorithm>

namespace twinrender {
namespace {

/// Committing an input costs about as much as applying a cheap one. See journal/parallel-apply.md.
constexpr Duration parallel_rule_time_min = 1500ns;
/// Waking a thread takes tens of microseconds.
constexpr Duration thread_work_time_min = 300us;
constexpr std::size_t unprofitable_run_count_max = 4;
/// After that many, one run in this many tries again.
constexpr std::size_t retry_interval_run_count = 30;

}  // namespace

std::size_t ThreadCountSelector::RecentTimes::get_input_count_max() const {
  return std::ranges::max(runs_, {}, &Run::input_count).input_count;
}

Duration ThreadCountSelector::RecentTimes::get_last_input_time() const {
  const Run& run = runs_[(run_count_ + runs_.size() - 1) % runs_.size()];
  return run.time / std::max<std::int64_t>(static_cast<std::int64_t>(run.input_count), 1);
}

std::optional<Duration> ThreadCountSelector::RecentTimes::estimate_input_time() const {
  const std::size_t count_max = get_input_count_max();
  std::optional<Duration> input_time;
  for (const auto& [input_count, time] : runs_) {
    if (2 * input_count > count_max) {
      input_time = std::min(input_time.value_or(Duration::max()), time / static_cast<std::int64_t>(input_count));
    }
  }
  return input_time;
}

std::size_t ThreadCountSelector::select_thread_count(std::size_t input_count, std::size_t thread_count_max) const {
  const Duration rule_time = rule_times_.estimate_input_time().value_or(Duration{});
  if (rule_time < parallel_rule_time_min || remaining_serial_run_count_ > 0) {
    return 1;
  }
  return std::clamp<std::size_t>(rule_time * static_cast<std::int64_t>(input_count) / thread_work_time_min, 1,
                                 thread_count_max);
}

void ThreadCountSelector::record_serial_run(std::size_t input_count, Duration elapsed_time) {
  rule_times_.add_run(input_count, elapsed_time);
  elapsed_times_.add_run(input_count, elapsed_time);
  remaining_serial_run_count_ -= std::min<std::size_t>(remaining_serial_run_count_, 1);
}

void ThreadCountSelector::record_parallel_run(std::size_t input_count, Duration elapsed_time, Duration rule_time) {
  rule_times_.add_run(input_count, rule_time);
  elapsed_times_.add_run(input_count, elapsed_time);
  unprofitable_run_count_ = elapsed_time > rule_time ? unprofitable_run_count_ + 1 : 0;
  if (unprofitable_run_count_ >= unprofitable_run_count_max) {
    remaining_serial_run_count_ = retry_interval_run_count;
  }
}

}  // namespace twinrender
