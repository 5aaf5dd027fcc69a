#include "daemon/wake_chain.h"

#include <sched.h>
#include <unistd.h>

#include <cmath>
#include <utility>

namespace twinrender {
namespace {

/// Leaves the chain's core time to catch up after a burst.
constexpr double chain_load_max = 0.5;
/// Spans the bursts of frames within a tick. A saturated chain exceeds chain_load_max within two ticks.
constexpr Duration load_time_constant = 3 * tick_period;
/// A worker follows again once the chain would have had room for it for this long.
constexpr Duration rejoin_delay = 1s;

}  // namespace

void WakeChainLink::record_pass(TimePoint start_time, TimePoint end_time, const WakeChainLink* predecessor) {
  const auto get_decay = [](Duration time) { return std::exp(-to_seconds(time) / to_seconds(load_time_constant)); };
  const Duration sleep_time = start_time - end_time_.exchange(end_time);
  load_ = 1 - (1 - load_ * get_decay(sleep_time)) * get_decay(end_time - start_time);
  // An idle or blocked predecessor wakes nobody.
  const bool is_predecessor_running = predecessor != nullptr && end_time - predecessor->end_time_.load() < tick_period;
  const double joint_load = is_predecessor_running ? load_ + predecessor->chain_load_ : 1;
  overload_time_ = joint_load > chain_load_max ? end_time : overload_time_;
  is_following_ = end_time - overload_time_ >= rejoin_delay;
  chain_load_ = is_following_ ? joint_load : load_;
}

void ThreadAffinity::attach_thread() {
  const std::scoped_lock lock(mutex_);
  thread_id_ = gettid();
}

void ThreadAffinity::set_core(std::optional<int> core) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(core_, core) == core) {
    return;
  }
  cpu_set_t cores{};
  if (core) {
    CPU_SET(*core, &cores);
  } else {
    sched_getaffinity(getpid(), sizeof cores, &cores);
  }
  // A failure, as after a change of the cpuset, leaves the placement to the kernel.
  sched_setaffinity(thread_id_, sizeof cores, &cores);
}

}  // namespace twinrender
