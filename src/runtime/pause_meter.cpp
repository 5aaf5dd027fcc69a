#include "runtime/pause_meter.h"

#include <pthread.h>

#include <algorithm>
#include <condition_variable>

namespace twinrender {

PauseMeter::PauseMeter(std::function<void()> initialize_thread)
    : thread_([this, initialize_thread = std::move(initialize_thread)](const std::stop_token& stop_token) {
        pthread_setname_np(pthread_self(), "pause-meter");
        initialize_thread();
        run_thread(stop_token);
      }) {}

Duration PauseMeter::get_longest_pause(TimePoint start_time) const {
  const std::lock_guard lock(mutex_);
  const auto longest = std::ranges::upper_bound(pauses_, start_time, {}, &Pause::end_time);
  // After a pause, the caller may run before thread_ does.
  return std::max<Duration>(std::chrono::steady_clock::now() - pauses_.back().end_time,
                            longest == pauses_.end() ? Duration{} : longest->duration);
}

void PauseMeter::run_thread(const std::stop_token& stop_token) {
  std::condition_variable_any condition;
  std::unique_lock lock(mutex_);
  while (!condition.wait_for(lock, stop_token, sample_interval, [&] { return stop_token.stop_requested(); })) {
    const TimePoint now = std::chrono::steady_clock::now();
    const Duration duration = now - pauses_.back().end_time;
    std::erase_if(pauses_, [&](const Pause& pause) { return pause.duration <= duration; });
    pauses_.push_back({now, duration});
  }
}

}  // namespace twinrender
