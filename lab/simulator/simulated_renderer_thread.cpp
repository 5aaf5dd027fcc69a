#include "simulator/simulated_renderer_thread.h"

namespace twinrender {

SimulatedRendererThread::SimulatedRendererThread(SimulatedProcess& process, Scheduler& scheduler,
                                                 const StepTime& step_time, std::unique_ptr<RendererDriver> driver)
    : process_(process), scheduler_(scheduler), step_time_(step_time), driver_(std::move(driver)) {
  driver_->get_slot().attach_driver([this, driver = std::weak_ptr(driver_)] {
    if (!driver.expired()) {
      wake_up();
    }
  });
  wake_up();
}

void SimulatedRendererThread::schedule_action(Duration delay, std::function<void()> action) {
  scheduler_.schedule_after(delay, [&process = process_, driver = std::weak_ptr(driver_), action = std::move(action)] {
    process.execute([driver, action] {
      if (!driver.expired()) {
        action();
      }
    });
  });
}

void SimulatedRendererThread::wake_up() {
  if (!std::exchange(is_busy_, true)) {
    schedule_action({}, [this] { start_step(); });
  }
}

void SimulatedRendererThread::start_step() {
  const RendererStep step = driver_->get_next_step();
  if (step == RendererStep::none || step == RendererStep::exit) {
    is_busy_ = false;
    return;
  }
  schedule_action(step == RendererStep::poll_load ? load_poll_interval : step_time_(step), [this, step] {
    driver_->run_step(step);
    driver_->publish_renderer();
    start_step();
  });
}

}  // namespace twinrender
