#include "simulator/simulated_process.h"

#include <utility>

namespace twinrender {

void SimulatedProcess::start() {
  if (!is_retired_ && !std::exchange(is_running_, true)) {
    context_.trace.log("{} starts", name_);
    handle_start();
    finish_event();
  }
}

void SimulatedProcess::crash() {
  if (!std::exchange(is_running_, false)) {
    return;
  }
  context_.trace.log("{} crashes", name_);
  is_paused_ = false;
  ++crash_count_;
  timer_time_.reset();
  deferred_actions_.clear();
  handle_crash();
}

void SimulatedProcess::retire() {
  is_retired_ = true;
  crash();
}

void SimulatedProcess::pause() {
  context_.trace.log("{} pauses", name_);
  is_paused_ = is_running_;
}

void SimulatedProcess::resume() {
  context_.trace.log("{} resumes", name_);
  is_paused_ = false;
  execute_deferred_actions();
}

void SimulatedProcess::stall(Duration duration) {
  ++stall_count_;
  context_.scheduler.schedule_after(duration, [this] {
    --stall_count_;
    execute_deferred_actions();
  });
}

void SimulatedProcess::execute_deferred_actions() {
  for (Scheduler::Action& action : std::exchange(deferred_actions_, {})) {
    execute(std::move(action));
  }
}

void SimulatedProcess::set_timer(TimePoint deadline) {
  if (deadline == never) {
    return;
  }
  // A deadline that stays in the past must not stop virtual time.
  const Duration time = std::max(clock_.get_virtual_time(deadline), context_.scheduler.get_time() + 1us);
  if (timer_time_ && *timer_time_ <= time) {
    return;
  }
  timer_time_ = time;
  context_.scheduler.schedule_at(time, [this, time] {
    if (timer_time_ == time) {
      timer_time_.reset();
      execute([this] { handle_timer(); });
    }
  });
}

}  // namespace twinrender
