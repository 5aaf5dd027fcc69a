#include "loadgen/cpu_stall_probe.h"

#include <sched.h>

#include "protocol/errors.h"

namespace twinrender {
namespace {

using Clock = std::chrono::steady_clock;

/// A shorter time between two runs is an ordinary late wake-up.
constexpr Duration stall_min = CoreStallLog::run_interval + 2ms;

void run_on_core(const std::stop_token& stop_token, std::size_t core, CoreStallLog& log) {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(core, &cores);
  std::ignore = sched_setaffinity(0, sizeof cores, &cores);
  while (!stop_token.stop_requested()) {
    log.record_run(Clock::now());
    std::this_thread::sleep_for(CoreStallLog::run_interval);
  }
}

}  // namespace

void CoreStallLog::record_run(TimePoint now) {
  if (const TimePoint run_time = run_time_; now - run_time >= stall_min) {
    // A reader takes the end first. If it then finds a newer start, the entry is empty.
    Entry& entry = entries_[stall_count_++ % entries_.size()];
    entry.start_time = run_time;
    entry.end_time = now;
  }
  run_time_ = now;
}

HostStall CoreStallLog::find_longest_stall(const HostStall& interval) const {
  HostStall longest{interval.end_time, interval.end_time};
  const auto compare_stall = [&](TimePoint start_time, TimePoint end_time) {
    const HostStall part{std::max(start_time, interval.start_time), std::min(end_time, interval.end_time)};
    longest = part.get_length() > longest.get_length() ? part : longest;
  };
  // After a stall, the reader may run before the writer does.
  if (const TimePoint run_time = run_time_; interval.end_time - run_time >= stall_min) {
    compare_stall(run_time, interval.end_time);
  }
  for (const Entry& entry : entries_) {
    const TimePoint end_time = entry.end_time;
    compare_stall(entry.start_time, end_time);
  }
  return longest;
}

CpuStallProbe::CpuStallProbe() {
  cpu_set_t cores;
  check_invariant(sched_getaffinity(0, sizeof cores, &cores) == 0, "sched_getaffinity failed with errno={}", errno);
  for (std::size_t core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) {
      threads_.emplace_back(run_on_core, core, std::ref(logs_.emplace_back(Clock::now())));
    }
  }
}

HostStall CpuStallProbe::find_longest_stall(const HostStall& interval) const {
  HostStall longest{interval.end_time, interval.end_time};
  for (const CoreStallLog& log : logs_) {
    longest = std::ranges::max(longest, log.find_longest_stall(interval), {}, &HostStall::get_length);
  }
  return longest;
}

}  // namespace twinrender
