#include "daemon/creation_queue.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>

#include "daemon/cpu_clock.h"

namespace twinrender {
namespace {

/// No event reports that a thread has blocked, so the first waiting creation polls.
constexpr Duration poll_interval = 5ms;
/// A cheaper creation ends within about one time slice, so queueing would only add scheduling delays.
constexpr Duration queued_cpu_time_min = 4ms;
/// Creations share a core until their CPU times total this, which is half of a client's shortest timeout for a load.
/// Against other processes, several threads get more CPU time than one.
constexpr Duration batch_cpu_time = 500ms;
/// A creation that has used this CPU time, and twice the expected one, may never end and no longer delays others.
constexpr Duration hung_cpu_time_min = 1s;

/// Returns true if the thread runs or waits for a core, and false if it is blocked or /proc is unavailable.
bool is_thread_runnable(pid_t thread_id) {
  std::string line;
  std::getline(std::ifstream("/proc/self/task/" + std::to_string(thread_id) + "/stat"), line);
  // The line starts with "ID (NAME) STATE", and NAME may contain parentheses.
  const std::size_t name_end = line.rfind(')');
  return name_end != std::string::npos && line.compare(name_end, 3, ") R") == 0;
}

}  // namespace

void CreationQueue::run_creation(double core_count, const std::stop_token& stop_token,
                                 absl::FunctionRef<void()> create) {
  Creation creation;
  creation.thread_id = gettid();
  pthread_getcpuclockid(pthread_self(), &creation.cpu_clock);

  std::unique_lock lock(mutex_);
  waiting_.push_back(&creation);
  while (!creation.has_started && !stop_token.stop_requested()) {
    if (waiting_.front() == &creation) {
      start_creations(core_count);
      creation.condition.wait_for(lock, stop_token, poll_interval, [&] { return creation.has_started; });
    } else {
      creation.condition.wait(lock, stop_token, [&] { return creation.has_started || waiting_.front() == &creation; });
    }
  }
  waiting_.remove(&creation);
  if (!waiting_.empty()) {
    waiting_.front()->condition.notify_one();
  }
  if (!stop_token.stop_requested()) {
    lock.unlock();
    create();
    lock.lock();
  }
  started_.remove(&creation);
}

void CreationQueue::record_cpu_time(Duration cpu_time) {
  // One costly creation may have loaded assets for all later ones.
  expected_cpu_time_ = std::min(cpu_time, last_cpu_time_.exchange(cpu_time));
}

double CreationQueue::measure_core_share(const Creation& creation, TimePoint now) const {
  const Duration expected_cpu_time = expected_cpu_time_;
  const Duration cpu_time = read_cpu_clock(creation.cpu_clock) - creation.start_cpu_time;
  const Duration cost = std::max(cpu_time, expected_cpu_time);
  if (cost < queued_cpu_time_min || cpu_time > std::max(hung_cpu_time_min, 2 * expected_cpu_time)) {
    return 0;
  }
  // A creation may block before it computes. Without the reservation, all waiting ones would start meanwhile.
  const bool is_reserved = now - creation.start_time < std::max(batch_cpu_time, expected_cpu_time);
  return is_reserved || is_thread_runnable(creation.thread_id)
             ? std::min(to_seconds(cost) / to_seconds(batch_cpu_time), 1.0)
             : 0;
}

void CreationQueue::start_creations(double core_count) {
  const TimePoint now = std::chrono::steady_clock::now();
  double free_core_count = core_count;
  for (auto entry = started_.rbegin(); entry != started_.rend() && free_core_count > 0; ++entry) {
    free_core_count -= measure_core_share(**entry, now);
  }
  while (free_core_count > 0 && !waiting_.empty()) {
    Creation& creation = *waiting_.front();
    started_.splice(started_.end(), waiting_, waiting_.begin());
    creation.start_cpu_time = read_cpu_clock(creation.cpu_clock);
    creation.start_time = now;
    creation.has_started = true;
    creation.condition.notify_one();
    free_core_count -= measure_core_share(creation, now);
  }
}

}  // namespace twinrender
