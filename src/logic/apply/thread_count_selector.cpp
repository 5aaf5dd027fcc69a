#include "logic/apply/thread_count_selector.h"

#include <algorithm>
#include <span>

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

std::optional<Duration> ThreadCountSelector::RecentTimes::get_median() const {
  if (count_ == 0) {
    return std::nullopt;
  }
  std::array times = times_;
  const std::span valid_times(times.data(), std::min(count_, times.size()));
  std::ranges::sort(valid_times);
  return valid_times[(valid_times.size() - 1) / 2];
}

std::size_t ThreadCountSelector::select_thread_count(std::size_t input_count, std::size_t thread_count_max) const {
  const Duration rule_time = rule_times_.get_median().value_or(Duration{});
  if (rule_time < parallel_rule_time_min || remaining_serial_run_count_ > 0) {
    return 1;
  }
  return std::clamp<std::size_t>(rule_time * static_cast<std::int64_t>(input_count) / thread_work_time_min, 1,
                                 thread_count_max);
}

void ThreadCountSelector::record_serial_run(std::size_t input_count, Duration elapsed_time) {
  rule_times_.add_time(elapsed_time / static_cast<std::int64_t>(input_count));
  elapsed_times_.add_time(elapsed_time / static_cast<std::int64_t>(input_count));
  remaining_serial_run_count_ -= std::min<std::size_t>(remaining_serial_run_count_, 1);
}

void ThreadCountSelector::record_parallel_run(std::size_t input_count, Duration elapsed_time, Duration rule_time) {
  rule_times_.add_time(rule_time / static_cast<std::int64_t>(input_count));
  elapsed_times_.add_time(elapsed_time / static_cast<std::int64_t>(input_count));
  unprofitable_run_count_ = elapsed_time > rule_time ? unprofitable_run_count_ + 1 : 0;
  if (unprofitable_run_count_ >= unprofitable_run_count_max) {
    remaining_serial_run_count_ = retry_interval_run_count;
  }
}

}  // namespace twinrender
